# `add` gives out an id that old closures name

**Found by** a tester, a model. A recording has robot 0's log, with six closures to a robot 1 whose log is not in it. Under `up`, `driftmap add` gives
the newcomer the id 1. It drives 60 m further on, with no prior. The old closures place it, and its tags are 63 m off in `"mine"` with a sigma of 0.05
m. All say "settled".

**Cause.** `Joining._unused` looks at the members and the earlier shifts' robots, but not at the ids that logs or the input name as peers.

**Fix.** The default id is one that no measurement names. (63d70848)

**Test.** `tests/fleet/test_used_ids.py`.
