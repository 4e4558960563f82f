# With odometry that is rough on one axis, a misread id became a tag

**Found by** a tester, a model. The fixer reproduced it in a seeded sweep.

**How it showed.** With a sigma of 1 m on one axis, 4 of 487 misreadings passed for neighbours of their hosts. One gave a tag that does not exist.

**Cause.** The test for a neighbour took the pose to be exact. With such odometry only that look's other sightings hold it.

**Fix.** Whatever passes that test is fitted both ways, and must save as much there. With a gyro of 80 mrad a step, screening caught all of 220 misreadings, so we could not reproduce that lead.

**Tests.** `test_nor_does_a_pose_that_it_leaves_loose_make_a_misreading_look_like_a_neighbour`.
