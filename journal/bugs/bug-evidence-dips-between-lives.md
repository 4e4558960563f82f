# A robot's evidence shrinks for a while

**Found** by the fault search, once it compared each robot's evidence with all that it had held before.

**How it showed.** A robot whose own disk was sound answered without 1 to 700 measurements that it had used. About 20 frozen schedules showed it, and one in eight of those aimed at second lives.

**Cause.** Two lives' tellings of one path meet as many messages. A sum that came before its receipts, or before the raw steps beside it, displaced evidence that had more than it did.

**Fix.** Until the rest has come, a robot [answers from what it held before](../joining-two-tellings.md). That page says what is left.

**Tests.** `tests/engines/clustered/fleet/test_standby.py`, and frozen schedules such as 9500083, 50230 and 217.
