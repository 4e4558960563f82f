# The audit skipped every route that was refused

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** A client that refused all routes passed.

**Cause.** `InputError` was suppressed.

**Fix.** A route that passes a tag, by the audit's own geometry, must get a clearance.

**Test.** `test_a_client_that_refuses_every_leg_fails`.
