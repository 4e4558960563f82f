# A restart moved a tag by 0.4 mm, after an old disk

**Found by** the fault search, seed 12000616.

**How it showed.** A robot that had been put on an old disk, and left alone for a while, changed four conditionals at its next start.

**Cause.** Alone, it issued its path raw and promoted two closures, whose terms an earlier life had put in a sum. When it met its peer, the peer restated
both closures 0.3 s before that sum came. With no term in sight, the restatement was thrown away, so its pins lacked those forces until a start asked again.

**Fix.** Such a restatement is kept, and taken up when the term appears.

**Cost.** That much memory, in that life.

**Test.** `tests/virtual/test_restated_early.py`.
