# A gyro's bias in roll and pitch cost every tilt

**Found by** a tester, a model, on real processes.

**How it showed.** With 0.1°/s, all 308 true tilts were rejected.

**Cause.** Tilts are compared by way of the gyro, which was taken as stated.

**Fix.** If several fail, the median drift between pairs of them is taken out. That stands if it at least halves the failures. None is rejected now. We did not use the owner's calibration, since it needs tags, and the tilts in question feed it.

**Test.** `test_a_gyros_bias_costs_no_true_tilts`.
