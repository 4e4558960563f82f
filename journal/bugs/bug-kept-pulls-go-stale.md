# After an upgrade from 0.2.0 with a robot gone, more work leaves the map 2 cm off

**Found by** the operator's tester, a model.

**How it shows.** The upgrade itself ends within 2 mm. After 45 m more, the farthest tag is 6 to 30 mm off, and all say "settled". It needs closures with the robot that is gone.

**Cause,** by reading and by elimination. Those closures stay as 0.2.0's pulls, which are forces with no stiffness. This release promotes a closure whose force may still change by much, and that one did not. When other robots later drive through the same tunnel, the true forces change, and the new tunnel hangs from the difference.

**Ruled out.** A missing shift of the pin at the old tip: the leading robot's nearest force is 120 poses from it.

**Why it stayed.** To agree or promote such a closure takes a pose of the robot that is gone, and its records have only the ends of its pieces. Dropping the pulls would lose its closures.

**Fixed** by dropping a pull once new path passes its tags: see `upgrade.md`.

**Test.** `tests/engines/clustered/release_0_2/test_further_work.py`.
