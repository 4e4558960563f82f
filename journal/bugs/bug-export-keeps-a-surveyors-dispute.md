# An export keeps a dead surveyor's dispute

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A surveyor's unit, which has no path, dies with one survey unshared. A superseding survey then ends the dispute over a moved tag. The export still has that tag disputed, 1.48 m from the live map. With nothing unshared it is right.

**Cause.** `results_in` in `fleet/results.py` tells a robot that is down what the fleet has learnt only if it has a path. Its landmarks have a say all the same.

**Fix.** Every robot that is down and behind is told, with or without a path.

**Test.** `tests/fleet/test_export_of_stale_robots.py::test_a_dead_surveyor_brings_back_no_dispute`.
