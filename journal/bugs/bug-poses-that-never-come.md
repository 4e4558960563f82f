# A pose that would never come stalled a whole fleet for good

**Found by** the fault search, once it no longer excused every schedule with a lost disk (frozen cases 0 and 111808), and by a model that mended further shifts.

**How it showed.** A robot shared its prior, lost its disk before its first piece, and was not fed again. Every robot then said "it holds 1 measurements that it can't
place", with a right map. A closure to a pose id that its peer had passed did the same.

**Cause.** A belief counted as flawed if it left out anything that only concerned robots in reach. But nobody can place these. Only the pose's owner can know that.

**Fix.** A robot's "done" now says where its log ends, if it had shared more, and which of the poses that records name its path has passed. What a log has lost counts as a dead robot's, and
a closure to a passed pose is not waited for. A closure to a pose that may yet come still stalls its owner, since it is acknowledged and may be a slip of the client's.

A search aimed at lost disks then found the same false `stalled` by another way: after a start a robot asks again about closures that are in the evidence already, only for their force. Those no longer count.

**Cost.** A few bytes in the state of such a robot.

**Tests.** `tests/engines/clustered/fleet/test_poses_that_never_come.py`, `tests/fleet/test_skipped_pose.py`, and case 9000284 of `tests/virtual/test_lost_disks.py`.
