# One bag's `sensor_offset` replaces another bag's mount

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Of two bags, one lacks `/tf_static`, so `convert` asks for `sensor_offset`. With that setting, the other vehicle's sightings are 2.1 m off, with no note. Its `/v1/pose` is 2.0 m and 34 sigma off.

**Cause.** `_offsets` in `formats/bags/sightings.py` decides bag by bag. Where every sensor has a transform, it takes the setting for a correction.

**Fix.** The offset goes only to the bags that can't be read without it, if there are any. Each bag is then read twice.

**Test.** `tests/formats/test_bags_of_a_fleet.py`.
