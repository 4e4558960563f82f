# K13: a closure names a pose near the end of an old disk. Open among tags

**Found by** the fault search.

**How it shows.** The closure stays out, and the robots say `stalled`, until the rest of the log is posted again.

**Cause.** The pose is inside a raw piece whose end the log has lost. Cutting the piece there takes all its measurements.

**First thought through, and not built.** The lost part's factor could be had by taking the log's part out of the whole. But that is a difference of rounded factors, with no third-order terms and no checksum, in place of a record that is right. A conditional would need both ends of the piece, and a factor has room for one.

A conditional on the piece's first pose alone would miss how a loop bends the piece. Aimed schedules with an old disk that is not fed met it in 2 of 200.

**Fix, for odometry alone.** [The difference is taken after all](../rough-pins.md), with third-order terms and the old checksum.

**Tests.** `test_that_closure_is_used_since_its_pose_is_still_in_the_log`, and among tags `test_short_logs.py`: [such a piece is cut too now](../short-logs.md).
