# A false survey beside a local frame passed (a limit)

**Found by** a sweep of small mines in 3D, at seed 21.

**How it showed.** Its tag was 23 sigma off, with nothing rejected.

**Cause.** The local frame has no part in it. The survey is 12 cm off, and is one of the three that alone place the path. It adds a χ² of 3.2 on three degrees of freedom, as a true one would.

**Closed** as [a false measurement that nothing contradicts](../limits.md). The tag's `protection_m` is 0.45 m.

**Test.** `test_a_false_survey_beside_a_local_frame_in_space_fits_as_a_true_one_would_and_is_protected` replaces the expected failure.
