# A bag's tags that are 0.1 s late are not covered

**Found by** a fixer, a model, in writing a test for a known issue.

**How it showed.** With stamps 0.1 s late, a pose is 5.2 sigma off. At 0.3 and 0.8 s the robot covers the lag.

**Cause.** The robot covers no lag, and says that it is within 1.6 poses. It was not traced further.

**Fix.** None yet: the bug is open.

**Test.** `test_a_robot_covers_a_bags_tags_that_are_stamped_late`.
