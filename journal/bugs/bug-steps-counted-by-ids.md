# Time stamps as pose ids changed verdicts

**Found by** a tester, a model, on real processes.

**How it showed.** With ids in microseconds, three false closures gave sigmas of 21 m, and not 0.4 m.

**Cause.** Four rules counted steps by the difference of two ids. Every stretch then had millions of steps, and so seemed to stand still, as in a lift.

**Fix.** A piece's claim has its number of steps. That needs no new bytes: it is the measurements that the piece covers, less the sightings, which its redundancy counts. Tilts make it a little too high. One rule, `rivals._is_smooth`, still takes a ratio of two differences of ids. Even stamps don't change that, but uneven gaps can.

**Tests.** `test_time_stamps_as_pose_ids_change_no_verdict`.
