# Gzipped centre lines were refused

**Found by** a tester of the operator's tools, a model.

**Cause.** Their reader opened plain text only.

**Fix.** It goes by `.gz`, and the run's copy keeps that suffix.

**Test.** `tests/formats/test_other_names.py`. **Cost.** None.
