# K6: a shortened log could go unnoticed, since its mark lagged

**Found by** the project's own records.

**Cause.** `log.mark` was never synced, so after a power loss it could be half a minute behind a write-ahead file that was then damaged.

**Fix.** It is synced before the acknowledgement.

**Left.** A log that is shortened *and* has lost its mark goes unnoticed by the robot alone. Deleting the mark is how an
operator accepts a short log, so the two can't be told apart.

**Test.** `tests/robot/test_disk_trouble.py`. **Cost.** A second sync for each post: 0.49 to 0.76 ms against 0.29 to 0.38, and about 0.1 ms more CPU, in three runs of
1,000 posts each on a busy machine. A robot posts twice a second.
