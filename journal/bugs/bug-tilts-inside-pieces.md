# A badly mounted inclinometer cost surveys, or disputed sound tags

**Found by** a tester, a model, on real processes.

**How it showed.** With no prior, one that was upside down cost 3 of 5 true surveys. One that was 0.03 rad askew disputed a tag.

**Cause.** Such tilts agree with each other, so they went into raw pieces, where the judge can't test them.

**Fix.** If the tags of its tilted raw pieces have a dispute or two rejected surveys, the owner solves once more without those tilts. If that mends them, it issues the tilts singly (`sensors/askew.py`). Of over 96, the rest are rejected. Tilts in sums, or of a robot that has gone, stay in.
The search for moved tags then took a lean's strain for two moves, and those disputes cost 299 tilts. It is now skipped where the map leans, so only the plain tests find a move there.

**Test.** `test_an_askew_inclinometer_disputes_no_tag` and `test_an_inclinometer_that_is_upside_down_costs_no_survey`.
