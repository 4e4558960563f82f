# Odometry that is set to a pose makes up sightings

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** In mid-drive a bag's odometry leaps to a pose that is not zero, as after a filter's `set_pose`, and a picture falls in that interval. There was no break and no note.
In three of three bags, `/v1/poses` had one pose 22 m and about 980 sigma off, with no conflict. With sparser tags, true steps were rejected too, and the map fell into two frames. A reset to zero at the same instant is read correctly.

**Cause.** `_resets` in `formats/bags/odometry.py` knows only leaps to zero. `Track.at` interpolates across any other, so that picture's sightings agree on a place where the vehicle never was.

**Test.** `tests/formats/test_bags_with_far_tags_and_leaps.py`.
