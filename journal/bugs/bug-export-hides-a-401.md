# `export` without the key says that running robots have stopped

**Found by** a tester, a model.

**How it showed.** `driftmap export` on a running fleet that asks for its key, without that key, exits with 0. It notes "not running, so read from disk, as believed when stopping", and never names the key.

**Cause.** `_Reader.attempt` in `fleet/results.py` drops the robot's refusal once the disk has been read.

**Fix.** None yet: the bug is open.

**Test.** `tests/fleet/test_export_without_a_key.py::test_a_robot_that_wants_the_key_is_not_said_to_have_stopped`, which is expected to fail.
