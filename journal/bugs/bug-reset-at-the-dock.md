# A reset of the odometry is missed at its origin

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle returns to within 5 cm of where it began, facing another way, and its odometry is reset there. The reset becomes a step of 90°, with no break and no note. With no known tag in view afterwards, `/v1/pose` ends 17 m and 135 sigma off, and no conflict is listed.

**Cause.** `_resets` in `formats/bags/odometry.py` looks at positions alone.

**Fix.** Near the origin, a leap of the heading to zero is a reset too.

**Test.** `tests/formats/test_bags_of_a_fleet.py`.
