# A sensor that falls behind and catches up is not covered

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** For 10 s a busy detector is 0.5 s behind, and its readings go with the newest pose. In three of three drives, true steps at the two ends of that time were rejected.
The poses between were 13 to 14 sigma off, and `/v1/nearby` 50 to 120 sigma. Two drives listed no conflict.

In a tunnel with no tags, the odometry holds its reading for 4 s, and then catches up in one step. In three of three drives the leap was listed as a conflict, but the poses before it were 54 to 73 sigma off.
Later poses were right in both cases, and without the faults nothing was over 3 sigma off.

**Cause.** Not traced. By the outcome, the first is taken for two slips that happen to cancel, with no rival in which the camera was late. In the second, the leap's cover begins at the leap, and leaves out the stand that it makes up for.

**Tests.** `tests/verdicts/test_sensors_that_catch_up.py`.
