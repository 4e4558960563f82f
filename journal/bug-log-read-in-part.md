# L11, K6: `read_log` yielded a part, a linked log didn't read back, and the mark could lag

**Found by** the tester of files, a model. K6 was in the project's own records.

**How it showed.** A read that began on a stopped robot, which was then started, gave 49,560 of 56,000 measurements and no
error. A robot whose `log.sqlite` was a symbolic link acknowledged posts that it could not read back.

**Cause.** With no `-wal` file in sight the reader opened the log as immutable, and never looked again. Beside a link there
is never one, since SQLite puts it beside the target. The same wrong path made the syncs of linked files do nothing.
`read_log` also ignored `log.mark`, so a shortened log passed for a whole one. And the mark was never synced, so after a
power loss it could be half a minute behind a write-ahead file that was then damaged.

**Fix.** Every path beside a database goes by the link's target. A reader that takes no locks compares the files' sizes and
times after each query, and asks again on a new connection if they have changed. `read_log` raises after what is left of a
log that ends before its mark. The mark is synced before the acknowledgement.

**Test.** `tests/robot/test_reading_logs.py`, and the mark's in `test_disk_trouble.py`.

**Cost.** A second sync for each post: 0.49 to 0.76 ms against 0.29 to 0.38, and about 0.1 ms more CPU, in three runs of
1,000 posts each on a busy machine. A robot posts twice a second.

**Left.** A log that is shortened *and* has lost its mark goes unnoticed by the robot alone. Deleting the mark is how an
operator accepts a short log, so the two can't be told apart.
