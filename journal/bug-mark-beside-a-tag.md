# Glimpses of a surveyed mark beside a tag are rejected. Open

**Found by** a tester, a model.

**How it shows.** Twelve surveyed marks are each 30 cm from a common tag, and are seen twice by a sensor of 15 cm. Most of those sightings are rejected, and the map is up to 30 cm from
the batch over all that was posted.

**Cause.** `path/misreads.py` takes a glimpsed id at the spot of a tracked tag for a misreading of it, for good. It goes by the robot's own chain, and never asks whether a survey
has that id there.

**No fix was tried,** for want of time. Such a glimpse could go to the judge if its id is surveyed, but the path knows surveys only by their checksums. A real misreading of a surveyed id would then
stand one against one with its survey, so that needs the mines with misread tags to be run again.

**Test.** `test_glimpses_of_a_surveyed_mark_beside_a_tag_are_kept`, an expected failure.
