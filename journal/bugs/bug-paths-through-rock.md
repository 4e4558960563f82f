# R1: after a further shift, exported paths ran through the rock

**Found by** the tester of real use, a model.

**Cause.** Each robot had one line.

**Fix.** A line ends where no odometry leads on.

**What failed.** A later tester, a model, lost a whole path whose poses each had a prior before their step. A pose now ends no line if odometry leads to it at any time.

**Tests.** `tests/fleet/test_next_shift.py`, and `test_a_path_is_one_line_though_each_poses_prior_comes_before_its_step`. **Cost.** None.
