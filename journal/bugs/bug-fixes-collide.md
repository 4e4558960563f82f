# A second day's position fixes reused the first day's made-up landmarks

**Found by** a later tester, a model. The map was 30 m off, with exit 0.

**Cause.** Each file numbered them afresh.

**Fix.** They take ids near 2⁵², from a checksum of the fixes.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
