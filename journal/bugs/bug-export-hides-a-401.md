# `export` without the key says that running robots have stopped

**Found by** a tester, a model.

**How it showed.** `driftmap export` on a running fleet that asks for its key, without that key, exits with 0. It notes "not running, so read from disk, as believed when stopping", and never names the key.

**Cause.** `_Reader.attempt` in `fleet/results.py` drops the robot's refusal once the disk has been read.

**Fix.** The note gives the refusal, and calls only a robot with no URL "not running".

**Test.** `test_a_running_robot_that_refuses_the_export_is_not_called_stopped`.
