# A bag's tags that are 0.1 s late were not covered

**Found by** a fixer, a model, in writing a test for a known issue.

**How it showed.** With stamps 0.1 s late, a pose was 5.2 sigma off. At 0.3 and 0.8 s the robot covered the lag. A central test with all the data sees this lag by 5.5 sigma.

**Cause.** The robot's own fits had to beat prior odds of a million to one before it was sure of a lag: 10⁻⁴ for the lag, and 10⁻² for any error at all.
Closures and lone sightings publish a lag at 4.5 sigma. So the best evidence had the highest bar.

**Fix.** The robot's own fits publish a lag at the same 4.5 sigma. It adds no record: the camera's one record is replaced only when the lag changes by a quarter.

**Test.** `test_a_robot_covers_a_bags_tags_that_are_stamped_late[0.1]`.
