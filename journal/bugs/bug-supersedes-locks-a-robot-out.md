# An old survey with `supersedes` locked its robot out

**Found by** a tester, a model, on real processes. After the upgrade from 0.4.2 the robot said that its log differed, gave no poses, and refused every post.

**Cause.** A mark is a checksum of the measurements as they are decoded, so a new field changed old marks.

**Fix.** A mark also agrees if it was made without that field in the log's first few such surveys. The robot then publishes the same value for that `seq`, since holders compare them.
Leaving the field out for good would have broken the marks of 0.5.0 instead. A mark that differs now costs one reading of the log up to it.

**Test.** `tests/engines/clustered/fleet/test_old_marks.py`.
