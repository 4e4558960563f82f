# The client gave up on a healthy robot

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** `pulse` with a wait of over 120 s, and `poses` for 10,000 of a peer's poses in 3D, raised `RobotError` after 120 s.

**Cause.** The robot sends nothing until it has the answer, and the client took that for silence.

**Fix.** At each `timeout_s` of such a call, the client asks the robot for a pulse on a second connection, and waits on if that is answered. A paused robot is therefore noticed after twice `timeout_s` in these calls. A longer timeout alone would have waited an hour for it. Blanks from the robot would have lost the status codes that say why a peer's poses did not come.

**Test.** `tests/robot/test_held_replies.py`.
