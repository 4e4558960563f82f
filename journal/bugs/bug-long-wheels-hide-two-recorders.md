# Long wheels let one vehicle's two bags count its odometry twice

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle's two computers each record `/odom` and their own camera, and its wheels read 3% long. In one of two drives `convert` made two robots of them. The last pose's sigma was 4.5 m, where the same messages in one bag give 5.3 m.

**Cause.** `require_two_vehicles` in `formats/bags/together.py` takes tags that are 0.25 m apart for proof of two vehicles. The odometry drifts that far between the front camera's look and the rear one's.

**Fix.** Bags with the same odometry and frames are refused, unless one sensor's frame has other sights in each.

**Test.** `tests/formats/test_bags_with_rough_vehicles.py::test_two_recorders_on_one_vehicle_with_long_wheels`.
