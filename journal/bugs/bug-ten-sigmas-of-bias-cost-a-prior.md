# A gyro's bias of ten sigmas a step cost a peer's prior

**Found by** a model, in a sweep of biased gyros.

**How it shows.** The two robots' priors are a listed conflict, and one is rejected. Error bars cover the truth.

**Cause.** Verdicts take the bias that a conditional states to be exact, but it is the estimate of the moment when that was made. The biased robot's early estimate was 12.8 sigmas, for a true 10.5.
The sound robot's was -2.2, which counts in full once errors are common. No hindsight amends a conditional. With all stated biases taken out, the prior has a χ² of 220, for a gate of 31.

**Tried on the claims.** Scaling the sums' biases left 210 to 221. Dropping the bias of the sound robot's worst conditional left 121. Stating conditionals again as the calibration improves has not been tried.

**Fix.** When the stated biases are taken out for the verdicts, each conditional gets noise along its own bias: a tenth of it if its owner was sure, and a half if not. Means and error bars still use it as stated.
Shares of 0.1 and 0.5, of 0.25 and 1, and of 0.5 and 1 all kept the prior, and the median tag's sigma fell from 2.8 m to 0.24. The least were chosen, since a false prior can hide in that noise.

**Test.** `test_a_bias_of_ten_sigmas`, on seven seeds, and on each with a prior that is 2 m off.
