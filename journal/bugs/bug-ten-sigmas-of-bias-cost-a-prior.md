# A gyro's bias of ten sigmas a step costs a peer's prior. Open

**Found by** a model, in a sweep of biased gyros.

**How it shows.** The two robots' priors are a listed conflict, and one is rejected. Error bars cover the truth.

**Cause.** Verdicts take the bias that a conditional states to be exact, but it is the estimate of the moment when that was made. The biased robot's early estimate was 12.8 sigmas, for a true 10.5.
The sound robot's was -2.2, which counts in full once errors are common. No hindsight amends a conditional. With all stated biases taken out, the prior has a χ² of 220, for a gate of 31.

**Tried on the claims.** Scaling the sums' biases left 210 to 221. Dropping the bias of the sound robot's worst conditional left 121. Stating conditionals again as the calibration improves has not been tried.

**Test.** `test_a_bias_of_ten_sigmas` is an expected failure.
