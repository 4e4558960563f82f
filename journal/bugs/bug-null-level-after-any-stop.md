# `protection_m` was null after any stop out of sight of tags

**Found by** a model, as a regression since 0.5.0.

**Cause.** Every stand that nothing checks counted as [a possible lift](bug-lift-beyond-its-protection.md), even one of two steps. A belief has no times for its peers' path.

**Fix.** The owner marks a raw piece whose stands have lasted under 8 s, by one bit that older code ignores. The level does not doubt those. The 8 s are a judgement of the shortest ride, and no measurement.

**What stays.** After a longer stop the level is null until something checks the path. A parked vehicle and one in a cage post the same log, and no finite level is true of the second.

**Test.** `test_a_stop_that_is_too_short_for_a_lift`.
