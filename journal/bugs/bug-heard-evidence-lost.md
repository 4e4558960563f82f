# L7: a restart just after "settled" lost a dead peer's evidence

**Found by** the tester of faults and load, a model.

**How it showed.** 8,095 of a peer's measurements before a kill, and none after.

**Cause.** What a robot hears was saved every 4 s, and never synced. Neither an answer nor "settled" waited for that.

**Fix.** The front saves the archive before it hands a query over, which outlasts a kill. When a step ends in "settled" it also syncs, by a checkpoint,
since SQLite syncs nothing for a transaction with no change. If the disk refuses, the state is `stalled`, and the next save tries again.

**Cost.** One checkpoint each time that a robot settles on something new. An answer that is not settled can still lose its last seconds in a power loss.

**Tests.** `test_what_a_settled_robot_has_heard_outlasts_a_power_loss` in `tests/engines/clustered/fleet/test_settled.py`, and `test_full_disk.py` beside it.
