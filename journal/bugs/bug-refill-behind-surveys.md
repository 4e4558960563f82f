# `up` ignored a refilled recording that opened with 100 surveys

**Found by** a tester of the operator's tools, a model. The fleet said that it resumed, and posted none of the new day.

**Cause.** Only the first 100 measurements and those round the log's end were compared. Surveys are the same every day, and a shorter day has nothing at the old end to differ.

**Fix.** A recording or data set is compared whole. A generated day is still sampled, but surveys don't count towards the sample.

**Cost.** Resuming on a recording reads it and the logs once more.

**Test.** The first in `tests/fleet/test_changed_folders.py`.
