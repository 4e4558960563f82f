# `1.#QNAN` in a last column is read as 1

**Found by** a tester, a model.

**How it showed.** Microsoft's older C runtime prints NaN as `1.#QNAN` or `-1.#IND`, and infinity as `1.#INF`. As an MRCLAM turning speed, `driftmap convert` made it a turn of 0.2 rad. As a g2o edge's last weight it became a sigma of 1 rad. Neither gave a note, as `nan` does in MRCLAM.

**Cause.** `_COMMENT` in `formats/fields.py` starts a comment at a `#` inside a word.

**Fix.** Such a word is no longer read as a number, and its line is named (01720e64). The tester's case then passed.

**Test.** `tests/formats/test_g2o_folders.py`.
