# A pose that is stale in a fast bend breaks a bag's path

**Found by** a tester, a model, with `driftmap convert`. It is open.

**How it showed.** Odometry at 20 Hz repeats its last pose for 0.5 s, at 4 m/s on a radius of 10 m, and then goes on from the true pose. The path gets a break
there, with a note. Before leaps were looked for it had none. Of 60 drawn drives with one such hang, 10 had a break, all with a top speed of 3 m/s or more.

**Cause.** `_surprises` in `formats/bags/odometry.py` lets a move make up for a hang only along a neighbour's move. The move that catches up is the bend's chord,
which is off that line by half of the turn.

**Test.** `test_a_pose_that_is_stale_in_a_fast_bend_is_no_leap`.
