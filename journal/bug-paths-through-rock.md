# R1: after a further shift, exported paths ran through the rock

**Found by** the tester of real use, a model.

**Cause.** Each robot had one line.

**Fix.** A line ends where no odometry leads on.

**Test.** `tests/fleet/test_next_shift.py`. **Cost.** None.
