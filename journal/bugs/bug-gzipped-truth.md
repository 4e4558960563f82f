# A data set's gzipped truth was ignored

**Found by** a tester of the operator's tools, a model.

**Cause.** Only the plain name was looked for.

**Fix.** Both are, by the reader and for the run's copy.

**Test.** `tests/formats/test_other_names.py`. **Cost.** None.
