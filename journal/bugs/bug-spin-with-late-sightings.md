# Late sightings could not refute a slip

**Found by** the seeded small fleet 100605, and again by fleet 164 when a change moved one cut.

**How it showed.** Sightings came 20 s late. Ten of 11 false steps stayed in, and a pose was 18.6 sigma off. A wider cover left 6.5 sigma.
Of 14 fresh light fleets with late sightings and wheels that stuck or spun, nine lost true sightings, three disputed four or five sound tags, and two missed the truth, by 7 and 55 sigma.

**Cause.** The steps had been issued, so screening could not blame them. With no sightings in time they had been issued raw, though, and a raw record can be replaced.

**Fix.** When late readings come for raw path, the steps around them are screened as if they were new, and the records of any that are blamed are stated again. Summed steps stay closed, and so do all while the log is short.
The same 14 fleets lost no sighting, disputed no tag and were within 3 sigma. Fleet 100605 is within 2.9.

**Cost.** Late sightings are screened as fully as timely ones. A sound drive with a sharp camera took 2.6 s of CPU in place of 0.9, and six others about the same as before.

**Tests.** `test_late_sightings_refute_steps_that_were_shared_before_they_came`, and `test_a_drawn_fleet_covers_the_truth`.
