# Two robots' files were merged into one path

**Found by** a tester of files, a model. Both numbered poses 0, 5, 10..., and tags ended 8.6 m off, with exit 0.

**Cause.** The check for shared ids knew a step only as n to n + 1.

**Fix.** A step leads to the next id in order, and two files' paths may not run through one id. For a first id, see `bug-shared-first-id.md`.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
