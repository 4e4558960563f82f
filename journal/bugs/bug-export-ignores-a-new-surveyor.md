# An export ignores a surveyor who had only listened

**Found by** a tester, a model, on real processes.

**How it showed.** A vehicle fetches the map, goes out of range, and takes its first measurements: three surveys that refute robot 0's prior. Robot 0 drives on, and the fleet is stopped.
`export` writes a surveyed tag 3 m off with a sigma of 2.5 cm, and no note says so. If the surveyor had shared a drive first, the tag is right.

**Cause.** `_Belief.is_behind` requires that the leading robot has evidence of the other. That the other has the leader's evidence, or the same tags, doesn't count.

**Fix.** Any robot whose map contradicts the leader's is told the leader's evidence, whether or not they have met. If that moves the map, all whose evidence is in it are told.

**Test.** `test_an_export_has_the_surveys_of_a_vehicle_that_only_listened`.
