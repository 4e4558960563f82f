# After a stop in an untagged tunnel, a robot with tilts fails a planner's query

**Found by** a tester, a model, on real processes. It came with the protection against unchecked stands.

**How it showed.** A sound 3D robot with an inclinometer stopped for 5 s where it saw no tag. Once it had settled, `/v1/nearby` gave 500, in both runs.
With no stop, or with the earlier code, it answered.

**Cause.** A stretch with an unchecked stand is given to `Protection` as if it were a step. With tilts its root has nine columns, and `_gross_sigmas` has room for six.

**Open.** `test_a_planner_is_answered_after_a_blind_stop_with_tilts` in `tests/verdicts/test_a_stop_in_a_blind_tunnel.py` is an expected failure.
