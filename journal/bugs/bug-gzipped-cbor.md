# R5: `.jrl.cbor.gz` was "not UTF-8"

**Found by** the tester of files, a model.

**Cause.** CBOR had its own way of opening a file.

**Fix.** It shares the text's.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
