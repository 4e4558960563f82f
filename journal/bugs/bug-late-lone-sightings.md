# A lag was not found with ranges alone or keyframes

**Found by** the seeded small fleets 1031, 100271 and 101191.

**How it showed.** Answers were 7.7, 8.5 and 146 sigma off.

**Cause.** Only the owner's own fit and its closures could show a lag. Neither ranges nor steps from keyframes give a fit.

**Fix.** [The owner tests its lone sightings against its belief](../lone-sightings.md#lag). The three are within 4.8 sigma.

**Tests.** `test_an_error_of_ranges_alone_is_covered` and `test_an_error_is_covered_with_steps_from_keyframes`.
