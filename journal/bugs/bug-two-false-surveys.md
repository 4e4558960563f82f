# Two false surveys outvote a true prior (no fix keeps the other promises)

**Found by** a sweep of mines with wrong surveys, in 2 of 100.

**Cause.** They keep their distance by chance, so it is two against one.

The same measurements come from a mine whose surveys are true and whose prior is wrong, and that takes one mistake where this takes two. There the prior is singled out, so it must
be rejected, and the audit calls error bars that cover it inflated. Listing a conflict for any margin of one vote only moves the case to three surveys against one. We changed nothing.

**Closed** as [a limit](../limits.md). Nothing checks either survey against a swing about the other, so [`protection_m`](../protection-levels.md) is null for every place.

**Test.** `test_two_false_surveys_that_outvote_a_prior_leave_places_unbounded_and_clearances_bounded`.
