# A quiet gyro's bias was found too small, and cost a true prior

**Found by** a tester, a model, on real processes.

**How it showed.** For a true 10.5 sigmas a step the owner found 5.8 ± 0.2, and a peer's prior was rejected.

**Cause.** The bias is counted in a step's sigmas. The fit had won by 0.04 at three times the variance, and those sigmas were used: 10.1 / √3 is 5.8. We had guessed at non-linearity.

**Fix.** `Sensitivity` is told the variance. One true step at the turn is still rejected in that drive.

**Test.** `test_a_quiet_gyros_bias_costs_no_true_prior`.
