# A detector's list is read against the wrong odometry

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** `/odom` comes from the wheels, and a filter publishes `odom` to `base_link` on `/tf`. The detector states its list in `odom`, through `/tf`. Sightings are then off by as much as the two odometries differ, with no note. `/v1/nearby` was 1.6 m and 120 sigma off.

**Cause.** `sightings_of` in `formats/bags/sightings.py` takes such a list to be in the topic's frame, though the bag's `/tf` differs.

**Fix.** A list in the fixed frame is placed by the odometry on `/tf`, if there is one.

**Test.** `tests/formats/test_bags_of_a_fleet.py`.
