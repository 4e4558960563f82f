# An export waited for a robot that was paused elsewhere

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** It waited out the client's 120 s.

**Cause.** Every robot of a running machine was taken to be running.

**Fix.** Each machine is asked for its robots' states.

**Test.** `tests/fleet/test_export_across_machines.py`.
