# `/v1/pose` misses a wheel error that has just shown

**Found by** a tester, a model, who was trying to break [the new quick pose](../quick-only-where-safe.md).

**How it showed.** Wheels are 1% long. After 900 m blind and one call, the vehicle drives 27 s among new tags. The next call was quick, and 10 m and 9.5 sigma off, where a solve was 4 sigma off.

**Cause.** Each sighting agreed with the track, but together they showed the error. Steps no longer made fixes, so nothing replaced the old one.

**Fix.** A fix lapses if any later solve has other sensor errors, conflicts or disputes, and after 256 sightings with no call.

**Test.** `test_a_caller_that_was_away_gets_the_wheel_error_that_tags_have_shown_since`, in `tests/engines/clustered/fleet/test_every_route.py`.
