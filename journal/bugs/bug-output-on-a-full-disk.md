# A robot doesn't start if its output is on the full disk

**Found by** a tester, a model, on real processes.

**How it showed.** `driftmap robot ... >> robot.log 2>&1` exits with 120 on a full disk, and so does `driftmap up`. The manual says that a robot still starts and answers then.
Both start on the same full disk if their output goes elsewhere.

**Cause.** `cli/robot.py` prints the robot's URL from `on_ready`, and the `OSError` ends its life.
For `up`, `Display` ignores a write that fails, but the text stays in the buffer. `fork` in `system/children.py` then flushes it again, and raises.

**Fix.** Every command's standard error, and the robot's one line of standard output, go through a file that drops what it can't write. Guarding each write would not do, since Python keeps the text and fails again at the next flush.
A command whose result is its standard output, such as `query`, still fails. A tester then found that a full pipe which does not block raises no error at first, and ended the fleet. That is dropped too.

**Tests.** `test_a_robot_starts_though_its_output_finds_no_room` and `test_a_fleet_starts_though_its_output_finds_no_room`.
