# A camera that gave only zeros cost every true step

**Found by** a tester, a model, on real processes.

**How it showed.** 119 of 120 steps were rejected.

**Cause.** A tag that stays at the robot's centre says that the robot stands. A range of zero was known to mean no reading, but a position of zero wasn't.

**Fix.** A position of exactly zero is rejected, unless it is trusted.

**Test.** `test_a_camera_that_gives_only_zeros_costs_no_true_step`.
