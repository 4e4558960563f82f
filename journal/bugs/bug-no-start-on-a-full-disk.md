# X5: a new robot could not start on a full disk

**Found by** the operator's tester, a model. And an archive that began in memory stayed there for life.

**Cause.** Its files were made only at the start.

**Fix.** It makes them at the first post or save that finds room.

**Test.** `tests/robot/test_disk_trouble.py`. **Cost.** None.
