# R5: times in milliseconds made a long shift, silently

**Found by** the tester of files, a model.

**Cause.** Nothing checked the pace.

**Fix.** A note when poses are over 10 s apart.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
