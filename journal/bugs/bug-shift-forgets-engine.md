# X6: a further shift that named no engine crashed every robot

**Found by** the operator's tester and the tester of real use, both models.

**Cause.** It took the default engine, on another's disks.

**Fix.** The engine is the folder's unless one is named, and another is refused.

**Test.** `test_a_run_that_is_stopped_in_mid_shift_goes_on_with_its_engine`. **Cost.** None.
