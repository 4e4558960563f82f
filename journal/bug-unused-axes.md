# W23: with a variance of 1e10 for unused axes, a restart changed the error bars

**Found by** the tester of files, a model.

**How it showed.** Wheel odometry in 3D, with no height, roll or pitch, round a loop. A replay changed a variance by 85%.

**Causes.** The weights of one edge are 10¹⁴ apart, so in the normal equations the weak ones keep two or three digits. The audit's eigenvalues, and an
answer's correlations with such an axis, were rounding noise.

**Fix.** The audit scales each axis by itself, and an answer gives an unmeasured axis its own margin. That left 0.3% on real processes. So a reader now takes
such an axis for one with a weight of zero, which gets a sigma of 1 km, with a note.

**Cost.** Such an axis has error bars of kilometres, not of hundreds of them.

**Left.** Measurements that are posted with such sigmas are used as stated, and those variances may differ by a few tenths of a percent after a restart.

**Tests.** `tests/engines/clustered/fleet/test_unused_axes.py`, and the unused axis in `tests/formats/test_light_weights.py`.
