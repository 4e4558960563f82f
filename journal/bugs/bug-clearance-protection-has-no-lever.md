# A route's protection had no lever

**Found by** a tester, a model, on real processes.

**How it showed.** A false survey that passed its test moved a vehicle 0.64 m, 48 m beyond its last tag. `protection_m` said 0.41 m.

**Cause.** It was the tags' own figure. A mistake also turns the map.

**Fix.** It adds the protection of the line that gives the heading, times the lever over that line's length. That costs one call of `/v1/relative` for each tag that the route goes by.
The two tags' own figures would need no call, but on paper they give about 5 m in this case.

**Test.** `test_protection_covers_the_swing_of_a_false_survey_far_beyond_the_last_tag`.
