# A range of 10⁻⁹ got hundreds of true sightings rejected

**Found by** the fixer, a model, in a tester's worlds of garbage readings. The tester's own run had given no result: it posted negative ranges, which are refused with 422, and didn't read the reply.

**How it showed.** A few such readings cost 872 true sightings and 66 steps in one world. In another nothing was rejected at all.

**Cause.** As a point, a bearing at that range is sharp to 10⁻¹¹ m, and outweighs the whole fit. Only a range of exactly zero was known to be no echo.

**Fix.** So is any under a millimetre that noise can't explain. The first world now rejects 28 sightings and no step.

**Test.** `test_a_range_of_next_to_nothing_is_rejected`.
