# A refused `wipe` has emptied a disk on another machine

**Found by** a tester, a model. On two machines, robot 0 is killed and robot 2 runs. `driftmap fault DIR wipe 0 2` exits with 2, "robot 2 is not
down", and doesn't say that robot 0's disk is now empty. On one machine the refusal changes nothing.

**Cause.** `Control._fault` acts one machine at a time, and an error drops the word of what was done.

**Fix.** Every machine is first asked whether its robots are down, and none wipes unless all say so. A robot can still be restarted between the two
steps, so any fault that fails part of the way now says what it has done.

**Test.** `test_a_wipe_that_one_machine_refuses_empties_no_disk_on_another`.
