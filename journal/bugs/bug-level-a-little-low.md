# A small `protection_m` is a little too low. Open

**Found** by the fault search, once a level could be only 0.1 mm under the audit's.

**How it shows.** In schedule 5173 a nearby tag has a level of 3.05 mm, where the batch has 3.18 mm.

**Cause.** Not traced. Earlier cases were beside closures, whose terms have no stiffness.

**Test.** None holds it: 5173 has passed since the timing changed, with no fix. `test_a_small_protection_in_a_nearby_query_is_not_overstated` holds the side that is too high.
