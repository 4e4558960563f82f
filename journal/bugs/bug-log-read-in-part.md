# L11: `read_log` yielded a part

**Found by** the tester of files, a model. A read that began on a stopped robot, which was then started, gave 49,560 of 56,000 measurements and no error.

**Cause.** With no `-wal` file in sight the reader opened the log as immutable, and never looked again. It also ignored `log.mark`, so a shortened log passed for a whole one.

**Fix.** A reader that takes no locks compares the files' sizes and times after each query, and asks again on a new connection if they have changed.
`read_log` raises after what is left of a log that ends before its mark.

**Test.** `tests/robot/test_reading_logs.py`. **Cost.** None.
