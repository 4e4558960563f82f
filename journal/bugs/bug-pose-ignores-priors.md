# `/v1/pose` ignores late and early priors, and a survey's lever

**Found by** a tester, a model.

**How it showed.** A true fix that was 0.2 s late left the pose 40 sigma off. A false one that came before its step gave 140 sigma. Far surveys that refuted the heading left it 20 m off.

**Cause.** The reckoner read only priors of the newest pose, started afresh at a prior of a new pose, and covered a survey by its gap alone.

**Fix.** Whatever is not known to be harmless now [waits for a solve](../quick-only-where-safe.md).

**Test.** `test_every_route_agrees_with_a_full_solve`, in `tests/engines/clustered/fleet/test_every_route.py`.
