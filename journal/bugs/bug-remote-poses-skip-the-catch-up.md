# A robot on an old disk serves its poses to peers before it has caught up

**Found by** a tester, a model.

**How it showed.** On real processes. Robot 0 has a prior that is 3 m wrong, and is backed up with its whole log. Two others map the same ground, and all reject that prior.
Robot 0 is put back on its backup, in reach, while a client asks robot 1 for `/v1/poses?robot=0` every 0.4 s. In three restores, 2 of 36 answers were 3 m and 85 sigma off, on each of two seeds.
None was when robot 0 itself was asked, since it makes its own callers wait.

**Cause.** `RemotePoses._serve` goes straight to `Worker.ask`. Only `Calls._ask` waits for `Front.may_answer`.

The asking side skipped that wait too, so 8 of 8 restarts gave 504 for a linked peer.

**Fix.** Both sides wait in `caught_up`, as every other query does.

**Test.** `tests/robot/test_remote_poses_at_a_start.py`.
