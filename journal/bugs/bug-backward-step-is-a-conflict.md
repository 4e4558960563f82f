# A true step that is posted backwards becomes a conflict

**Found by** a tester, a model, on real processes.

**How it showed.** A robot posted one step in ten from the new pose to the old one, as the API allows. All its measurements were true.
Its status listed its first step as a conflict with no rival, and its median sigma was 5.5 times the batch's. With the same steps posted forwards there was no conflict.
In other runs, backward steps of a robot that was parked or braking became conflicts too.

**Cause.** By reading, `Store._place` keeps a backward step off the path, so it is shared as a doubtful step. `unchecked_steps` then suspects it if it outruns the path beside it.
Its exception for a first step looks only at the step's `from`, which here is the second pose.

**Fix.** A step between the newest pose and a new one is part of the path, whichever way it is posted. `Steps.build` inverts its value and carries its noise over by the adjoint, which leaves its cost exactly the same.
It is then screened and summed like any other. Steps that an earlier release shared as doubtful stay so. Nine such disks, started as they were, with lost notes or wiped, all settled within 0.2 mm of the batch.

**Tests.** `test_a_step_that_is_posted_backwards_widens_nothing`, and `tests/engines/clustered/fleet/test_forms_of_odometry.py`.
