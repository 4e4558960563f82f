# Ranges of zero stopped a robot

**Found by** a reviewer, a model, with a log in which a detector gave one tag a range of zero 18 times.

**How it showed.** The robot ended with a `LinAlgError`, and again at every start.

**Cause.** Admission makes sure that every noise has an inverse. Screening restates sharp sightings as positions, and broke that: at a range of
zero no bearing moves the point, so the new root was all zeros. Besides the crash, such a sighting had no weight, so screening could not find it false.
A point right above or below the sensor has the same defect in one axis.

**Fix.** Sightings on the sensor's axis stay a range and bearing in screening.

**Test.** `tests/engines/clustered/test_sightings_on_the_axis.py`. Its case in the plane fails without the fix. The two in space passed before too.
