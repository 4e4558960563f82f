# A slip where there are no tags went uncovered, if the path beyond was raw

**Found** when a stricter test of terms left one more piece raw. With that piece kept raw by hand, 0.6.0 gives the same figures.

**How it shows.** In 3D, wheels slip in a stretch with no tags, and one true survey lies beyond it. If the path beyond is summed, the robot lists a conflict and covers both sides.
If it was raw, the survey was rejected, no conflict was listed, and the truth was missed by 133 sigma. Two true surveys lost too. In the plane it was covered either way.

**Cause.** The slip was proposed, and tried by cutting its stretch. That leaves the path beyond in a frame of its own, with the surveyed tag as a hinge. Here raw path states each sighting singly, and the 25 of that tag are then out.
A sighting that is out pays twice the χ² that it would have brought, lest leaving it out be free. A track in a piece pays nothing for being a hinge. So the cut saved 3.96 gates in place of 6, and a cover takes 5.5.

**Fix.** The trial of a stretch gives that surcharge back for sightings of hinges that are no mistake. Taking it out of the one cost itself would move every contest that parts a frame, and was not tried.

**Test.** `test_and_so_it_is_if_the_path_beyond_is_raw`.
