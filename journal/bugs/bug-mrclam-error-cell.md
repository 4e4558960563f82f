# An MRCLAM row that began with `#DIV/0!` vanished

**Found by** the tester of files, a model.

**Cause.** It looked like a comment.

**Fix.** It is refused as no number. Quoted cells are read.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
