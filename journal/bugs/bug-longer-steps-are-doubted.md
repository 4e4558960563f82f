# A sound step that took longer listed a conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Every sensor is sound, but 15% of the odometry's messages are lost, so some steps span two intervals, with true times and sigmas. Three of three drives listed conflicts,
and poses' sigmas were up to 1.3, 1.7 and 7.8 times the batch's. With no message lost there was no conflict, and they were within 1.1 times. While a conflict is listed, every `/v1/pose` waits for a solve.

**Cause.** A step was set against its neighbours by its length alone.

**Fix.** It is odd, or leaps, only if it does so both by its length and by its speed, which its [span](bug-late-camera-with-uneven-poses.md) gives.
Going by speed alone was built first, and dropped on reading: one late stamp would have put a sound step in doubt. For the same reason, a block's times are not believed if its stamps come in a burst.

**Test.** `tests/verdicts/test_lost_odometry_messages.py`.
