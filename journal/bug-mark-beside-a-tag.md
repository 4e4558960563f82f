# Glimpses of a surveyed mark beside a tag were rejected. Fixed, but for a later survey

**Found by** a tester, a model.

**How it showed.** Twelve surveyed marks were each 30 cm from a common tag, and were seen twice by a sensor of 15 cm. Most of those sightings were rejected, and the map was up to 30 cm from
the batch over all that was posted.

**Cause.** `path/misreads.py` took a glimpsed id at the spot of a tracked tag for a misreading of it, for good. It went by the robot's own chain alone.

**Fix.** Such a sighting goes to the judge if nothing puts its id elsewhere, and something bears it out: a survey of that id, a sum or a raw piece that has it beside a tag, or a look that has both ids.
A misreading takes the place of a reading, so it can't give that. The tester's three seeds lose none of their 22 sightings, and end on the batch.

**What the fix broke at first.** Four real misreadings of a surveyed id then outvoted its survey. So a few lone sightings that fit another tag now give way to a survey, with no conflict.
Our first version let them give way to anything, which would have let one false sighting beat nine true ones among close tags.

**Cost.** A misreading of an id that is surveyed, and in no sum, is a record and a pin. One whose id is in a sum costs a look at that sum.

**Left.** If the mark is only ever seen in place of the tag, and its survey comes after the piece is issued, the sightings stay out: a sum's rejections can't be taken back. Sending every
such sighting to the judge would bring back the growth of memory with misreadings, and put misread ids in the map.

**Tests.** `tests/engines/clustered/fleet/test_marks.py`, with an expected failure, and `test_glimpses_of_a_surveyed_mark_beside_a_tag_are_kept`.
