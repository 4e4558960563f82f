# A foreign `Origin` passed behind a good one

**Found by** the clients' tester, a model.

**Cause.** Only one of the headers was checked.

**Fix.** Every one is.

**Test.** `tests/robot/test_addresses_and_origins.py`. **Cost.** None.
