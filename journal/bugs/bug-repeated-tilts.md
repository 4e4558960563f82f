# A tilt that was repeated late counted twice

**Found by** two testers, who are models.

**How it showed.** 31 tilts that were posted again under new `seq`s, after their path was shared, were all used twice.

**Cause.** Copies were looked for only among the tilts that were not yet issued. A late copy was then left out of the test against its neighbours, which made its lot look contested, so it went to the judge as a doubtful tilt and passed.

**Fix.** Copies are found among all the tilts of those poses, and rejected before any test.

**Test.** `tests/engines/clustered/fleet/test_counted_once.py`.
