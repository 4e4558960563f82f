# The audit failed a right answer whose frame began at a pose that only closures name

**Found by** a tester of files, a model. An unsettled answer on `cubicle` broke promise 3.

**Cause.** Two closures to one pose tie their own ends together, whether or not that pose's own path has come. The engine uses that, and the audit dropped them.

**Fix.** Such a pose is a variable of the batch problem. It doesn't count among those that its owner must give.

The streamed solver, for over 800,000 measurements, had the same fault. There the pose joins its owner's share with no measurement, and starts where a closure puts it.

**Tests.** `test_a_pose_that_only_closures_name_ties_their_ends_together` and `test_closures_to_a_pose_that_has_not_come_tie_their_own_ends_together`. **Cost.** None.
