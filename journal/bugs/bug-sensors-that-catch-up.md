# A sensor that fell behind and caught up was not covered

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** For 10 s a busy detector is 0.5 s behind, and its readings go with the newest pose. In three of three drives, true steps at the two ends of that time were rejected.
The poses between were 13 to 14 sigma off, and `/v1/nearby` 50 to 120 sigma. Two drives listed no conflict.

In a tunnel with no tags, the odometry holds its reading for 4 s, and then catches up in one step. In three of three drives the leap was listed as a conflict, but the poses before it were 54 to 73 sigma off.
Later poses were right in both cases, and without the faults nothing was over 3 sigma off.

**Cause.** The first is taken for two slips that happen to cancel, with no rival in which the camera was late. In the second, the leap's cover begins at the leap, and leaves out the stand that it makes up for.

**Fix.** Where one run of rejected steps undoes the one before, the owner's poses between them are covered by the larger of the two. Of 14 seeded drives, 11 had missed the truth by 8 to 79 sigma, and none does now.
Two still did while the cover looked only as far as tags stay in view, so it now goes back to the last slip, by up to 2,400 poses.
The poses of a blind halt that ends in a contested step are covered by that step's length.

**A regression,** found by a tester, a model. Wheels that spun for a second and locked 25 s later were taken for such a pair, and 518 poses had 170 times their sigma.
Wheels that lock show it in their own pace, and a camera that catches up does not. So the second run now counts only if the odometry went smoothly through it.

**What is left.** The true steps at both ends stay rejected. Until the camera has caught up, its log is that of wheels that spun, and nothing is covered.

**Tests.** `tests/verdicts/test_sensors_that_catch_up.py`.
