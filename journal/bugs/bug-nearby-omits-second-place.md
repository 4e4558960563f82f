# `nearby` left out a twin tag at its second place

**Found by** the tester of plain use, a model.

**How it showed.** Two tags 56 m apart have one id. At the place that the map doesn't report, `nearby` listed nothing where the robot was
looking at a pillar, though the tag was `disputed` and its ellipse covered that place.

**Cause.** `nearby` chose landmarks by their means alone.

**Fix.** A landmark is listed if either of its places is within range. Its mean is still the map's, and its covariance covers both.

**Cost.** One pass over the disputed tags for each call.

**Test.** `test_a_tag_with_two_places_is_nearby_at_both`, in `tests/engines/clustered/fleet/test_planners.py`.
