# Robots were `catching_up` for good after a peer lost path that it had answered for

**Found by** fault schedules aimed at second lives (270), once in 400.

**Cause.** An agreed closure waits until the peer's path is shared, and its owner is not done while that peer is in reach. The peer had come back on an old disk before it shared that path, and was not fed again.

**Fix.** If the peer is done, and its log ends before that path, the owner says `stalled`, as for any closure to a pose that is lost. The term still goes if the path comes.

**Cost.** None.

**Test.** Case 270 of `tests/virtual/test_lost_disks.py`.
