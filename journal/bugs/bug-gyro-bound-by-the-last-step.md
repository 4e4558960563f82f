# Sigmas that follow the speed falsified the gyro's bound

**Found by** a tester, a model, on real processes.

**How it showed.** The status had 1.9e-5 ± 0.8e-5 rad for a true 8.7e-5.

**Cause.** The estimate was scaled by the sigma of the last step, which was at rest.

**Fix.** It is scaled by the mean sigma of the pooled steps, and the bound grows by their spread. The bias is still taken to follow each step's sigma.

**Test.** `test_sigmas_that_follow_the_speed_leave_the_gyros_bound_true`.
