# A recording whose pose ids restart at another id is not refused

**Found by** a tester, a model.

**How it showed.** A log has poses 0 to 40, and after a reboot its odometry counts from 1 to 61. `driftmap run` exits with 0, and pose 60 is at 30 m ± 0.07, where 49.5 is true. If the log begins at pose 100 and restarts at 0, the fleet starts, and the run ends with 1. A restart at the log's first pose is refused, as promised.

**Cause.** `Timeline._step` in `formats/timeline.py` knows a restart only by a step from exactly the first pose.

**Fix.** A step from before the first pose is refused. So are two old steps in a row that come after the newest pose, at the path's own pace. Refusing any two old steps in a row would also refuse a second odometry that comes in batches. A restart whose `t` restarts too, at another id than the first, is just like that second odometry, and keeps its note. The first version refused the tail of a second odometry that lags, and a log that begins with a later pose's prior; the next tester found both.

**Test.** `tests/formats/test_silent_misreads.py::test_pose_ids_that_restart_at_another_than_the_first_are_refused`.
