# Readers that have stopped lock out a healthy one

**Found by** a tester, a model.

**How it showed.** Two callers asked for a path of 30 minutes, about 11 MB, and stopped reading. `RobotClient.poses()` then got 429 until it gave up after 30 s. The manual says that the slowest reader is dropped.

**Cause.** `Readers._room` in `robot/api/connections.py` picks the answer with the most unsent bytes. Among answers of one size, that is the newcomer.

**Fix.** The reader that has gone longest without taking a part gives way. Only among readers that all keep up does the newcomer get 429.

**Test.** `tests/robot/test_sharing_a_robot.py::test_readers_that_have_stopped_give_way_to_a_new_one`.
