# A slow or rough camera averages a moved tag's places

**Found by** a tester, a model.

**How it showed.** A tag that moved by 30 cm or 1 m was 6 to 10 sigma off, and not disputed. With rough odometry a sound tag was disputed too, and the map swung by 1.6 m. The seeded small fleets then showed a tag 147 sigma off, with three rejected looks at its new place.

**Cause.** Each lone sighting or short piece was tested by itself, and rejected ones were counted to five, whatever the camera's rate.

**Fix.** [All of a tag's sightings are tested together](../moves-by-all-sightings.md), before and after each pose.

**Test.** `tests/verdicts/test_moved_tags.py`.
