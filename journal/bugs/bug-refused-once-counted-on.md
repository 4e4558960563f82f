# A further shift's check passed what a robot then refused

**Found by** a tester of the operator's tools, a model. A false closure named pose 2⁶³ − 1. Counted on, that was no id, so the robot refused it with half the day stored.

**Cause.** The check read the day as it is in the file, and not as it is posted.

**Fix.** The very bytes that will be posted go through the robot's parser first. A peer's pose id stops at the highest.

**Tests.** The last two in `tests/fleet/test_short_days.py`. **Cost.** One more pass over the day.
