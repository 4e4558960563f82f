# Pose ids that are stamps in nanoseconds ran out on the sixth shift

**Found by** a tester, a model. The sixth recording was refused, as its ids were "too high to follow its earlier ones".

**Cause.** Each day's ids were added to the highest so far, and five stamps make 2⁶³.

**Fix.** Ids that would not fit are raised only as far as they need to be, which for later stamps is not at all. Doing that from the second shift would be simpler,
but it would renumber a stopped shift of an earlier release when it resumes.

**Test.** `test_pose_ids_that_are_stamps_in_nanoseconds_never_run_out`.
