# A test stops a machine before it has met its fleet

**Found by** one run of the suite, with about 55 processes waiting for 32 cores.

**How it showed.** In `test_a_left_over_machine_that_wakes_up_is_not_heard`, the left-over machine joined the new fleet.

**Cause.** The folders show that the old machine 0 started late, after the others' patience had run out. The test stopped machine 1 within a round of its arrival, so machine 1 never learnt its name.
The new machine 0 was then just the latecomer that it was still waiting for, and no code could tell otherwise.

**Fix.** The test waits until machine 1 knows all three names. Its faults and assertions are unchanged.
