# `rename` deleted the last copies of a dead peer's terms

**Found by** a tester, a model, on real processes. A new drive had shared sums with a peer, which died. After `rename --from 0`, 4,905 of that peer's 4,910 measurements were lost.

**Cause.** Those sums fall with the drive, and the peer's terms come back from copies in the notes. `rename` deleted all notes as a cache.

**Fix.** The engine names the notes that it keeps for others. One synced transaction deletes only the rest, before the log is replaced. Either log can start on what is left.

**Test.** `test_two_drives.py`, `test_a_dead_owners_path_and_closures_outlast_the_rename`.
