# Glimpses of a surveyed mark beside a tag were rejected

**Found by** a tester, a model.

**How it showed.** Twelve surveyed marks were each 30 cm from a common tag, and were seen twice by a sensor of 15 cm. Most of those sightings were rejected, and the map was up to 30 cm from
the batch over all that was posted.

**Cause.** `sensors/screening/misreads.py` took a glimpsed id at the spot of a tracked tag for a misreading of it, for good. It went by the robot's own chain alone.

**Fix.** Such a sighting goes to the judge if nothing puts its id elsewhere, and something puts it beside that very tag: a sum, a raw piece, or a look that has both ids.
A misreading takes the place of a reading, so it can't give that. The tester's three seeds lose 2 of their 22 sightings, for 17 to 21, and end 13 to 28 mm from the batch, for 50 to 304.

**What failed.** At first any survey of the id bore it out, and those seeds lost none. But [two misread ids then moved a robot](bug-misreadings-move-a-robot.md). Before that, four misreadings
of a surveyed id had outvoted its survey. So a few lone sightings that fit another tag give way to a survey, with no conflict, and that rule has stayed.

**Cost.** A misreading whose id is in a sum costs a look at that sum.

**Left.** A mark that is only ever seen in place of the tag stays out. Its owner would need its own place in the mine's frame to test the survey, and screening has no belief. Or the judge would have to
know that such a sighting may join no frames, and pass no wide gate. Neither was tried.

**Tests.** `tests/engines/clustered/fleet/test_marks.py`, with an expected failure, and `test_glimpses_of_a_surveyed_mark_beside_a_tag_are_kept`.

**Since then.** The rest is [mended](../weak-witnesses.md): the judge tests such a glimpse.
