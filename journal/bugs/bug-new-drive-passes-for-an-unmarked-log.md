# A new drive passed for a log that had no marks

**Found by** a tester, a model, on real processes. Under `seq`s that 0.2.0 had shared, a new drive got 200 and was ignored, and the robot was "settled" 17 m from the batch of its evidence.
On a backup whose sequel 0.3.0 had shared, 1,231 acknowledged measurements reached no map, and `rename` moved none.

**Cause.** Release 0.2 published no marks, and 0.3 none for raw path. A robot compared raw path with its log only where it had not yet issued from that log.
The first guess for 0.3 was that the sequel lay in flooded terms, which the check for a misplaced prior left out. That gap is closed too, but the folders showed raw path.

**Fix.** Records of 0.2 are compared with each post and with the log, by their priors, surveys, poses and tags. Raw path with no known author is always compared, by its checksum.
A drive with the same prior, pose ids and sightings' order as a log of 0.2 still passes for it.

**Test.** `tests/engines/clustered/release_0_2/test_new_drives.py` and `test_old_marks.py`.
