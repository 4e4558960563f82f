# A slip where there are no tags goes uncovered, if the path beyond is raw. Open

**Found** when a stricter test of terms left one more piece raw. With that piece kept raw by hand, 0.6.0 gives the same figures.

**How it shows.** In 3D, wheels slip in a stretch with no tags, and one true survey lies beyond it. If the path beyond is summed, the robot lists a conflict and covers both sides.
If it is raw, the survey is rejected, no conflict is listed, and the truth is missed by 133 sigma. Two true surveys lose too. In the plane it is covered either way.

It is not traced.

**Test.** `test_and_so_it_is_if_the_path_beyond_is_raw`.
