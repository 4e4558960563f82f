# `FIX` holds a vertex at another file's guess

**Found by** a tester, a model.

**How it showed.** In a folder of two g2o files, the second has two tags at their surveyed places, with `FIX`. The first lists the same tags as guesses, 1.4 m off. `driftmap run` exits with 0 and no note, and holds the tags at the guesses, 13,000 sigma off. Without the first file's vertices they are right.

**Cause.** `_read_vertex` in `formats/g2o.py` keeps the first file's value, and `held_vertices` uses it whichever file has the `FIX`.

**Fix.** A line goes by its own file's vertices (01720e64). The tester's case then passed.

**Test.** `tests/formats/test_g2o_folders.py`.
