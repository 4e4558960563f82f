# Jittery odometry was refused, or too sure

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** Jitter of 8 cm passed for two publishers, and at 2 cm the steps' errors were four times their sigmas.

**Cause.** Any path that leapt to and fro was refused, and nothing measured its scatter.

**Fix.** Two publishers leap by a steady amount. Other leaps raise the steps' noise. The first rule went by time alone, and took a real Husky's uneven stamps for jitter, which widened it seven times. So poses must also leave the line between their neighbours.

**Test.** `tests/formats/test_bag_noise_and_detectors.py`.
