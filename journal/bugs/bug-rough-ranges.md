# W20: rough ranges, or ranges alone, got true measurements rejected

**Found by** the maps' tester, a model.

**How it showed.** With ranges of 2 m and bearings of 2 mrad, a true prior was rejected and the map was 30 to 150 m off. A robot
with ranges alone lost 13 to 22 true steps, and its frame.

**Causes.** Each took one rough number for a place.

- A fit started each tag where one sighting put it, which might be behind the robot.
- Screening made sightings Cartesian at their measured values, so a range near zero claimed a fraction of a millimetre across.
- Every range of zero or less was rejected, which biased the rest.
- The judge started a tag with no track at one sighting's dummy bearing, and ended at its mirror image.

**Fix.** `chain/spots.py` says what a sighting can place. Rough tracks are triangulated, and screened in range and bearing.
Ranges alone, and tracks that place nothing, enter no fit and go to the judge singly. A range of zero or less is out only if
its noise can't explain it. `outliers/structure/trilateration.py` searches for the place of a tag that only such sightings hold. From a
straight path both mirror images fit, and the error bars cover both.

Against GTSAM, two robots ended within 2.5 mm with nothing rejected, for sigmas of (2 m, 2 mrad), (1 m, 10 mrad), (5 cm, 0.1 to 1 rad),
(2 m, 0.2 rad), bearings alone, and ranges alone to mapped or surveyed tags.

**Cost.** Such path is raw, at 12 bytes a sighting, and each of its poses is a variable. Ordinary sensors take the old route.

**Limits.** On a straight path the mean of a tag with ranges alone may be the mirror image, and the poses 3 mrad from the batch at the true
side. A robot with ranges alone and no prior needed [a search of its own](bug-ranges-join-no-frame.md).

**Test.** `tests/engines/clustered/fleet/test_rough_sensors.py`.
