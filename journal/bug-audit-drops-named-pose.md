# The audit failed a right answer whose frame began at a pose that only closures name

**Found by** a tester of files, a model. An unsettled answer on `cubicle` broke promise 3.

**Cause.** Two closures to one pose tie their own ends together, whether or not that pose's own path has come. The engine uses that, and the audit dropped them.

**Fix.** Such a pose is a variable of the batch problem. It doesn't count among those that its owner must give.

**Left.** Evidence of over 800,000 measurements is streamed, and that solver still drops such closures. It can only fail a right answer.

**Test.** `test_a_pose_that_only_closures_name_ties_their_ends_together`. **Cost.** None.
