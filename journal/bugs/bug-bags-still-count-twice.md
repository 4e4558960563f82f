# Three kinds of copy of a detection count twice

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A bag with 60 detections gives 120 sightings, with no note, in three cases. A copy in the base's frame is logged 3 ms later, under `clock=log`. Or that copy is on `/tf` too. Or a copy with the very same position is stamped 20 ms later.

**Cause.** `each_once` in `formats/bags/sightings.py` compares only different topics, only equal stamps, and only points in the odometry's frame, which move with the time of logging.

**Fix.** Copies are compared in the base's frame, which no clock moves. One has the same stamp and place, or the same digits within a second. On one topic they are compared only along one mount, since two exact cameras must both count.

**Test.** `tests/formats/test_untidy_bags.py::test_a_restated_detection_counts_once`.
