# Ordinary bags were refused, or read in part

**Found by** a tester, a model, with made-up bags.

**How it showed.** A bag with a write-ahead file gave 184 of 389 sightings. These were refused: a folder named `.bag`, a path with `#`, a split ROS 1 bag, a folder with no metadata, a `.zstd` file,
an unused topic with no definition, one late detection, and two cameras' names for one tag.

**Cause.** `AnyReader` goes by suffixes and decodes every definition. The clock was tested for each tag apart, and a number could have only one frame.

**Fix.** `storage.py` opens each file by itself, and decodes only the topics that are wanted. The clock is tested for each sensor. Two frames may share a number unless one sensor has both, or their families differ.
See [the design](../strict-bags.md).

**Tests.** `tests/formats/test_bag_forms.py`, and `test_two_cameras_may_each_have_a_name_for_a_tag` and `test_one_late_detection_is_no_other_clock` in `test_bag_drives.py`.
