# Another robot's camera of the same name counts as the robot's own

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two robots share `/tf`. Their bases have different names, but both cameras have their driver's default frame. A robot with 60 detections gets 119 sightings, with no note, and a tag is 0.6 m off. If the other's mount comes last in the bag, it gets none, with a note.

**Cause.** `Body` in `formats/bags/frames.py` silently gives a frame with two parents to one of them.

**Fix.** A frame that hangs on this robot and on another takes this robot's mount. Tags on `/tf` under that name could be either's, so they are refused, and the detector's own list is read instead.

**Test.** `tests/formats/test_untidy_bags.py::test_a_camera_with_the_name_of_another_robots_gives_only_its_own`.
