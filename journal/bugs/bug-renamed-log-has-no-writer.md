# A renamed log named no writer

**Found by** a tester, a model, on real processes. After a second `rename` a drive counted under both new ids, with sigmas of 0.71. One that was renamed to an unheard vehicle's id displaced that vehicle.

**Cause.** A log with no writer is taken for an earlier release's, which is senior to all and is never renounced.

**Fix.** `rename` signs the new log, as a life that has had no company. Terms follow both moves.

**Test.** `test_two_drives.py`, `test_a_drive_that_is_renamed_twice_...`.
