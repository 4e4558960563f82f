# W23: with a variance of 1e10 for unused axes, a restart changed the error bars

**Found by** the tester of files, a model.

**How it showed.** Wheel odometry in 3D, with no height, roll or pitch, round a loop. A replay changed a variance by 85%.

**Causes.** The weights of one edge are 10¹⁴ apart, so in the normal equations the weak ones keep two or three digits. The audit's eigenvalues, and an
answer's correlations with such an axis, were rounding noise.

**Fix.** The audit scales each axis by itself, and an answer gives an unmeasured axis its own margin. That left 0.3% on real processes. So a reader now takes
such an axis for one with a weight of zero, which gets a sigma of 1 km, with a note.

**Cost.** Such an axis has error bars of kilometres, not of hundreds of them.

**Posted sigmas** are used as stated, and variances then differed by up to 1.9% with the last belief that a solve began from. Where one pose's weights are over 10¹¹ apart, every selection now
[starts from nothing](bug-rounding-shows-in-variances.md) (`tests/outliers/test_rounding.py`). On such loops the robots' sigmas were within 3% of a dense QR solve's, inside their margin. The audit put them as low
as 0.47 of its own, so it can't be relied on there.

**Tests.** `tests/engines/clustered/fleet/test_unused_axes.py`, and the unused axis in `tests/formats/test_light_weights.py`.
