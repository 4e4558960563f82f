# R5: `MINE.JSON` was parsed as TOML

**Found by** the tester of files, a model.

**Cause.** One of two tests of the suffix minded its case.

**Fix.** Neither does.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
