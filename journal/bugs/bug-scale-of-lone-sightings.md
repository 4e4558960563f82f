# A camera's scale was not found where its owner has no fit

**Found by** the seeded small fleets 3030, 100410, 101330 and 102770.

**How it showed.** Answers were 18 to 39 sigma off. Sound tags were disputed, and true surveys, a prior and up to 164 sightings were rejected.

**Cause.** The belief gave a robot one set of errors for all its shifts, none of which was the camera's scale alone. And the sightings that showed it best had been rejected, and had no say.

**Fix.** [All three are changed](../lone-sightings.md#scale). The four are within 1.6 sigma.

**Tests.** `test_an_error_of_ranges_alone_is_covered` and `test_an_error_is_covered_with_steps_from_keyframes`.
