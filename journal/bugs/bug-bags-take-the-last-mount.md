# A bag's last static mount is used for the whole drive

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A camera is turned by 0.3 rad after 5 s, and its new mount is published on `/tf_static`. Then 38 of 63 sightings are up to 2.35 m off, with no note. The map's tags are up to 4.8 m and 13 sigma off, and `run` exits 0. With the same mounts on `/tf` they are exact.

**Cause.** `_Reader._take_transform` in `formats/bags/messages.py` keeps only the last row of a static transform.

**Fix.** None yet: the bug is open.

**Test.** `tests/formats/test_untidy_bags.py::test_a_static_mount_that_changes_moves_no_earlier_sighting`, which is expected to fail.
