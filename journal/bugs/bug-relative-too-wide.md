# `relative` between own poses was 20 to 200 times too wide sideways

**Found by** the tester of plain use, a model, with odometry that has almost no side slip.

**Cause.** The [allowance for curvature](../relative-covariances.md) turns a share of each error across itself, and that share is the variance of the heading. It was the heading in the mine, even for an answer
along the axes of an own pose. There only the turn between the two poses bends anything.

**Fix.** An answer about poses alone, from an own pose, takes the share from their relative headings. The test's next pose had 59 times the batch's sigma, and now has under 1.6. No cost.

**Left.** Along the mine's axes the old share is right, since the heading's error does turn the step. Answers with landmarks keep it too: a landmark has no heading to compare.

**Test.** `test_the_next_pose_is_as_sharp_sideways_as_the_odometry_says_though_the_heading_is_loose`.
