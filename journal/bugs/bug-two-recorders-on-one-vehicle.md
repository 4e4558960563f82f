# Two recorders on one vehicle count its odometry twice

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle's two computers each record `/odom` and their own camera. `convert` makes two robots of them. After a bare stretch the pose's sigma is 1.65 m, where the same messages in one bag give 2.10 m.

**Cause.** `_readings` in `formats/bags/together.py` ignores the odometry of a bag with detections, for the sake of simulated robots. Here it is equal in its noise too.

**Fix.** Bags with the same odometry and frames are refused, unless one sensor's frame has other sights in each.

**Test.** `tests/formats/test_bags_of_a_fleet.py`.
