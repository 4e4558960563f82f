# A small `protection_m` is a little too low. Open

**Found** by the fault search, once a level could be only 0.1 mm under the audit's.

**How it shows.** In schedule 5173 a nearby tag has a level of 3.05 mm, where the batch has 3.18 mm.

**Cause.** Not traced. Earlier cases were beside closures, whose terms have no stiffness.

**Test.** `test_a_small_protection_is_not_understated`, in which seed 9930011 gives 1.7 mm for 3.8. Schedule 5173 has passed since the timing changed, with no fix.
