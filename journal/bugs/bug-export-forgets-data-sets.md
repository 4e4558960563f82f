# After a further shift on a data set, `export` invented tags and dropped its ids

**Found by** a tester of files and the operator's tools, a model.

**How it showed.** 16 landmarks for 8: those that stand in for position fixes were written as tags. `export/map.g2o` was numbered from 0, where the run's own had the file's ids.

**Cause.** The export asked whether its source was a data set, and a further shift only wraps one. Nothing at all was kept of earlier days' data sets.

**Fix.** The record of the earlier shifts keeps which landmarks are stand-ins or have other ids in their files, and which poses are tags. The export joins that to the last day's.

**Left.** Shifts that 0.3.0 shelved have no such record, so their stand-ins are still exported.

**Test.** `tests/fleet/test_export_of_days.py`. **Cost.** None.
