# Two robots' g2o files that shared only their first id were taken to start at one pose

**Found by** the model that fixed shared ids, as what it had left: one file numbered its poses 0, 5, 10 and the other 0, 7, 14.

**Cause.** Only ids that both paths run *through* were refused, because a file may rightly begin with a closure from another robot's first pose.

**Fix.** The gap in ids tells the two apart. A first edge with the same gap as all of its file's steps is a step, and two such are refused.
Where the gaps are uneven and the first lies among them, the files are just what two robots on one counter would write. They are read as written, with a note.

**Tests.** `test_two_robots_files_may_not_share_their_first_id_either`, and the one before it. **Cost.** None.
