# A restart moved a settled robot's poses by 0.7 mm

**Found by** the fault search (seed 1291).

**Cause.** The poses were wrong *before* the restart. Alone on an old disk, the robot had promoted a closure that its earlier life had put into a sum. The sum wins, so the pose needs that closure's force. The peer restated it, but only closures that an *earlier* life had promoted could be woken by that.

**Fix.** Those of this life can too.

**Cost.** A promoted closure with no ends stays in memory.

**Test.** Case 1291 of `tests/virtual/test_search.py`.
