# Seed 12000653: error bars in a conflict missed the truth by 20 sigma

**Found by** the fault search.

**How it showed.** A wrong prior stood against one true survey. The conflict was listed, but poses were 4 m off with sigmas of 0.2 m.

**Cause.** The other answer was the least move that suits the survey. This prior's errors in position and heading nearly cancelled at that tag, so that move was 0.3 m. But if the prior is
wrong, one tag is all that holds the part, and it may have swung any way.

**Fix.** Where a prior or step alone holds a part, error bars also cover each turn that its rivals can't tell (`_swings` in `outliers/hypotheses/conflicts.py`).

**Cost.** In such a conflict, sigmas grow with the distance from the surveyed tag, and headings are unknown.

**Test.** `tests/outliers/test_free_swings.py`.
