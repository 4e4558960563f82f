# A bag's last static mount is used for the whole drive

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A camera is turned by 0.3 rad after 5 s, and its new mount is published on `/tf_static`. Then 38 of 63 sightings are up to 2.35 m off, with no note. The map's tags are up to 4.8 m and 13 sigma off, and `run` exits 0. With the same mounts on `/tf` they are exact.

**Cause.** `_Reader._take_transform` in `formats/bags/messages.py` keeps only the last row of a static transform.

**Fix.** The first thought was to use the mount in force at each detection. But a new mount may as well correct a wrong one, and then the last is right throughout. So both readings are made, and the one in which tags jump less is taken. With no tag seen before and after, the bag is refused.

**Test.** `tests/formats/test_untidy_bags.py::test_a_static_mount_that_changes_moves_no_earlier_sighting`.
