# A few ranges that were too long disputed surveyed beacons

**Found by** a tester, a model, on real processes.

**How it showed.** With 5% of the ranges 1 to 5 m too long, most beacons were disputed, with sigmas of 1.1 km.

**Cause.** Rejected sightings dispute a tag if five agree within their sigmas. A range with no bearing has a sigma of a kilometre, so any five agreed.

**Fix.** Such sightings must fit one trilaterated point by their own residuals. As many as fix a point don't count, and most of the rest must agree.

**Tests.** `test_ranges_that_are_too_long_dispute_no_surveyed_beacon`.
