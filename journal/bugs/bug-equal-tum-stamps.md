# Equal TUM stamps in Unix milliseconds stayed equal

**Found by** the tester of files, a model.

**Cause.** 1 µs is below a double's step there.

**Fix.** They gain two steps.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
