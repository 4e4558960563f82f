# An export of a 0.3.0 folder had a fifth of its vertices

**Found by** a tester of files, a model.

**Cause.** The folder's copy of a data set is read again for its ids. This release reads interleaved ids, labelled keys and dummies otherwise than the one that fed the robots.

**Fix.** In a folder of another release, the reading is compared with the logs. If they differ, `export` writes everything under the robots' ids and says why, and `audit` refuses.

**Cost.** Such an export lacks the file's ids, which the run's own `map.g2o` has. Keeping them would mean keeping the old readers.

**Test.** The last in `tests/fleet/test_export_of_days.py`.
