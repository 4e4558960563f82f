# W23: two robots with ids from one counter had no odometry

**Found by** the tester of files, a model.

**Cause.** Only an edge between neighbouring ids was a step.

**Fix.** Where neighbouring ids are mostly not joined, the paths are the fewest rising chains, by a matching, so the order of lines still changes nothing.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
