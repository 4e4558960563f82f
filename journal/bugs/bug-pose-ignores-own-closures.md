# `/v1/pose` ignores the robot's own closures

**Found by** a tester, a model.

**How it showed.** With no tags, the wheels slip smoothly by 1 m. Nine closures to the robot's earlier poses then show it. The next `/v1/pose` is 20 sigma off, with `unsolved_news` false, while `/v1/poses?from=now` is 0.6 sigma off. With priors in place of the closures it is within 3 sigma.

**Cause.** `Reckoner._follow` and `_check` in `robot/reckoning.py` weigh no closure.

**Fix.** Such a closure now [waits for a solve](../quick-only-where-safe.md).

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_the_newest_pose_covers_own_closures_that_refute_it`.
