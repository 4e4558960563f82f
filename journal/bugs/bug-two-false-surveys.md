# Two false surveys outvote a true prior (open; no fix keeps the other promises)

**Found by** a sweep of mines with wrong surveys, in 2 of 100.

**Cause.** They keep their distance by chance, so it is two against one.

The same measurements come from a mine whose surveys are true and whose prior is wrong, and that takes one mistake where this takes two. There the prior is singled out, so it must
be rejected, and the audit calls error bars that cover it inflated. Listing a conflict for any margin of one vote only moves the case to three surveys against one. We changed nothing.

**Test.** An expected failure in `tests/outliers/test_open_verdicts.py`.
