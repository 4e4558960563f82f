# L11: a linked log didn't read back

**Found by** the tester of files, a model. A robot whose `log.sqlite` was a symbolic link acknowledged posts that it could not read back.

**Cause.** SQLite puts the `-wal` file beside the link's target, so the reader saw none, and opened the log as immutable. The same wrong path made the syncs of linked files do nothing.

**Fix.** Every path beside a database goes by the link's target.

**Test.** `tests/robot/test_reading_logs.py`. **Cost.** None.
