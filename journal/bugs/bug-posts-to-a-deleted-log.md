# A robot acknowledges posts into a log that has been deleted

**Found by** a tester, a model. A running robot's folder is replaced by a copy of itself. Ten seconds later it acknowledges 409 more measurements, and
says "settled". After a clean restart they are gone, and nothing says so. If only `log.sqlite-wal` is deleted, it also goes on acknowledging, and a
kill loses all that was in that file.

**Cause.** `SqliteDisk.sync` never checks that its open files still have their names.

**Fix.** After each commit, and before the acknowledgement, the log's two names must still lead to the files that were opened. If not, the robot stops with a damaged log. It notices only at a post, which is when it matters.

**Test.** `test_a_robot_whose_folder_has_been_replaced_acknowledges_nothing_more`.
