# `/v1/pose` forgets the calibration that the robot has found

**Found by** a tester, a model.

**How it showed.** After 25 s of reckoning with a known gyro bias of 1°/s, the pose was 5.8 sigma off.

**Cause.** The reckoner had fixed sizes for the sensors' errors.

**Fix.** It adds the errors in the fix's `calibration`. The fix covers the same errors up to its own pose, so the two parts are added as sigmas and not as variances.

**Test.** `test_a_reckoned_pose_covers_the_gyro_bias_that_the_robot_has_found`, in `tests/engines/clustered/fleet/test_every_route.py`.
