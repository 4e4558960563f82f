# `rename` took the end of a backup out of the map

**Found by** a tester, a model, on real processes. A robot was backed up just after a drive, restored, driven on and renamed. The backup's last 822 measurements left every map.

**Cause.** They stay with the old id, and only the life that was renounced had shared them.

**Fix.** `rename` runs one more life of the old id on the part that stays, with no radio, if the evidence lacks any of it. Its closures are flooded as measured.
Moving those measurements to the new id would have been simpler, but they would count twice if a robot out of reach had them.
That life at first published nothing on raw path, since an outcast's record had the same bytes. An outcast's record now never stands in for a new one.

The same mistake was in `--from`: too low a `seq` on a copy renounced the life on which the original disk rests. That is now refused, and so is a second new id for one drive.

**Test.** `test_two_drives.py`, `test_the_end_of_a_backup_...`; `test_used_ids.py`, `test_a_copy_cannot_take_along_...`.
