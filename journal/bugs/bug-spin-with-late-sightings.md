# A spin whose sightings come late is not wholly covered. Open

**Found by** the seeded small fleet 100605.

**How it showed.** Sightings came 20 s late. Ten of 11 false steps stayed in, and a pose was 18.6 sigma off.

**Cause.** The steps had been issued, so screening could not blame them. The cover reached only the steps beside a verdict.

**Part of a fix.** Steps that the sightings strain are now suspect too. The worst pose is 6.5 sigma off, three poses before the spin. It would take a new verdict on issued steps to mend the means.

**Test.** `test_a_drawn_fleet_that_has_missed_the_truth`, an expected failure.
