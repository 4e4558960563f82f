# Planning again in a bare stretch forgot the drift

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A route that began 80 m after the last tag had +0.48 m. As part of a longer route, the same points had -3.43 m.

**Cause.** Points before the first tag took their distance to that tag, as if the vehicle drove backwards in time.

**Fix.** The tunnels are searched from the start to every place where a tag comes into sight, and the worst of those ways counts. The audit now takes off a drift of its own too.

**Test.** `test_planning_again_in_a_bare_stretch_forgets_no_drift`, in `tests/clearance/test_margins.py`.
