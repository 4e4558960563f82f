# A sound step that took longer lists a conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Every sensor is sound, but 15% of the odometry's messages are lost, so some steps span two intervals, with true times and sigmas. Three of three drives listed conflicts,
and poses' sigmas were up to 1.3, 1.7 and 7.8 times the batch's. With no message lost there was no conflict, and they were within 1.1 times. While a conflict is listed, every `/v1/pose` waits for a solve.

**Cause.** Not traced. It seems that a step is set against its neighbours by its length, and not by its speed.

**Test.** `tests/verdicts/test_lost_odometry_messages.py`.
