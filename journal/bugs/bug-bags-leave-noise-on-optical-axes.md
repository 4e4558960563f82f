# A bag's noise stays on optical axes

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Visual odometry moves a frame whose name has `_optical`, and states its twist's variances on those axes. With `dimension=2` the steps are right, but their sigmas are 0.1 of the stated ahead, and 0.03 in heading. On the usual axes they are as stated.

**Cause.** `Drive._turned` in `formats/bags/drive.py` turns each stretch's poses, and not its drifts.

**Fix.** The drifts are turned with the poses.

**Test.** `tests/formats/test_bag_axes_and_clocks.py::test_an_optical_frames_noise_is_turned_with_it`.
