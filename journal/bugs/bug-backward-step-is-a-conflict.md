# A true step that is posted backwards becomes a conflict

**Found by** a tester, a model, on real processes.

**How it showed.** A robot posted one step in ten from the new pose to the old one, as the API allows. All its measurements were true.
Its status listed its first step as a conflict with no rival, and its median sigma was 5.5 times the batch's. With the same steps posted forwards there was no conflict.
In other runs, backward steps of a robot that was parked or braking became conflicts too.

**Cause.** By reading, `Store._place` keeps a backward step off the path, so it is shared as a doubtful step. `unchecked_steps` then suspects it if it outruns the path beside it.
Its exception for a first step looks only at the step's `from`, which here is the second pose.

**Open.** `test_a_step_that_is_posted_backwards_widens_nothing` in `tests/verdicts/test_late_and_odd_posts.py` is an expected failure.
