# A backup from before a rename counts twice under a third id

**Found by** a tester, a model, with two `driftmap robot` processes. Robot 1 is backed up, and renamed to 7. Later the backup is restored, and renamed to 8 before it has heard
a peer. Its 1,227 measurements then count under both 7 and 8, and the robots say "settled". If the backup has heard a peer first, the second `rename` is refused.

**Cause.** Only `Marks.renounce` checks that a drive has no other new id, and it sees only the backup's archive. Holders accept two moves of one life.

**Fix.** A life goes with the mover that has most of it, and among equals with the one that first had company. The other is [a copy](bug-renamed-backup-erases-the-first-drive.md).

**Test.** `test_a_backup_from_before_a_rename_counts_once_under_a_third_id`.
