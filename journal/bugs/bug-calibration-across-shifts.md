# One shift's calibration was pooled with the next

**Found by** a tester, a model, on real processes.

**How it showed.** With wheels 1% short on Monday and 1% long on Tuesday, the status said 0 ± 0.18%, and true steps and surveys were rejected. A new day's bias of 0.2°/s was given as half of that.

**Cause.** The last eight spans were pooled across breaks, and a belief applied one estimate to all of a robot's raw path.

**Fix.** Each run has its own spans. Earlier runs count only if together they show an error, and no change at a break is likelier. They never narrow the status's bound. A raw piece says from which pose its estimate holds.

**Test.** `test_a_new_days_gyro_bias_does_not_hide_behind_the_last` and `test_new_tyres_get_a_calibration_of_their_own_and_cost_nothing_true`.
