# A bag's far tags were taken to be as sharp as its near ones

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A camera's noise grows with range, from 1 cm at 2 m to 20 cm at 10 m, and its tags are on `/tf` with no covariance. The vehicle idles for 40 s beside two near tags, and then drives for 25 s.
In three of three bags, 20 to 168 true steps were rejected, and the one drive fell into 4 to 20 frames. In two, sound tags were disputed, and `/v1/nearby` covered 49 and 71%, with misses of up to 17 sigma. The robot said "settled".
With no idling, 7 true steps were rejected. With each sighting's sigma set by its range, nothing was rejected and everything was covered.

**Cause.** `Drive.sigmas_m` in `formats/bags/drive.py` gives every detection the median scatter of the whole bag. The robot then blames its wheels for the scatter of a lone far tag.

**Test.** `tests/formats/test_bags_with_far_tags_and_leaps.py`.
