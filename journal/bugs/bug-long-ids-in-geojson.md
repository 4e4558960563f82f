# R5: six 64-bit ids were one in GeoJSON readers

**Found by** the tester of files, a model.

**Cause.** JSON's numbers are doubles there.

**Fix.** A layer's ids are text if any is that long.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
