# Lost odometry, gaps and steps of the clock were ordinary steps

**Found by** a tester, a model, with made-up bags.

**How it showed.** Odometry that was lost for 8 s put a tag 9.1 m and 137 sigma off. A clock that stepped back put 122 of 389 sightings up to 5.6 m off. Sightings in a gap were 49 sigma off. One stamp of zero made a shift of 57 years.

**Cause.** The reader dropped null poses, sorted the rest by stamp, and interpolated between any two.

**Fix.** The odometry is cut into stretches in the order of recording, and each begins with a `start`. A track has no pose in a gap or beyond its ends.
That also mends the same mistake in a camera's moving mount. See [the design](../strict-bags.md).

**Tests.** `test_lost_odometry_a_gap_or_a_step_of_the_clock_is_a_break`, and the three after it in `tests/formats/test_bag_drives.py`.
