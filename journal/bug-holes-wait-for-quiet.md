# A robot lacks records of a dead one that its neighbour holds. Open

**Found by** a search that was aimed at second lives (4 of about 150 schedules), and by the tester of the core under faults, a model.

**How it shows.** Two neighbours use different measurements of a robot that is out of reach, and may both say "settled". Each map is right for its own evidence, and nothing is lost. At rest it lasts about 3 s. While new records keep coming, it lasts: 1,350 measurements in the test.

**Cause.** A stream skips the records that have been replaced. A robot whose contact ends before their successors come has passed those places, and asks nobody for them again. Only the comparison of digests finds that, and it waits until nothing is new for 3 s.

**Thought through, and not built.** Comparing absent owners' streams at once would cost about 6 kB for each new link among 400 robots. Not saying "settled" before a comparison would add 3 s to the end of nearly every shift. A robot that knows that its fetch was cut could ask, but those who fetch from it inherit the holes unknowingly.

**Test.** `tests/engines/clustered/fleet/test_holes.py`, an expected failure.
