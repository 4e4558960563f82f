# `export --crs` was silent where PROJ knows no datum shift

**Found by** the tester of files, a model.

**Cause.** PROJ falls back on a rough conversion without an error.

**Fix.** A note.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
