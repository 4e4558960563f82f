# At 100 poses a second a gyro's bias never showed

**Found by** a tester, a model, on real processes.

**How it showed.** After 120 s among tags, 0.1°/s was uncovered, and poses were 7 sigma off.

**Cause.** A fit had 400 steps and a pool eight fits, which is 32 s at that rate. The likely sizes of a bias and a lag were also stated for a step.

**Fix.** A fit spans about 20 s by the log's own times, within 400 to 2,000 steps. A likely bias is at least 0.2°/s, and a likely lag at least 45 ms.

**Test.** `test_a_gyros_bias_shows_at_100_poses_a_second`, and `test_the_bounds_hold_at_any_rate_and_on_any_day`.
