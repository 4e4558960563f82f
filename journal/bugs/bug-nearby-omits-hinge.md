# W2: `nearby` left out the tag that the robot was looking at

**Found by** the faults' tester, a model.

**How it showed.** A robot with no prior had seen one tag. Alone, `nearby` listed it at 2.2 m. Once a peer's map with the same tag had come,
`nearby` was empty and `relative` was 404, so a planner saw no wall.

**Cause.** A tag that two frames share as a hinge has a copy in each, and the map reports one. The planners' calls asked which frame reports a
tag, and not which frames have it. `Belief.covariance` picked the copy by its first key, if that was a pose; but a pose on summed path is no key
of the belief, so even its own covariance could be taken from the other frame's copy.

**Fix.** A query first finds a frame that has all that it names, and then takes means, covariances and covers in that frame. `nearby` lists
what the origin's frame has. If a hinge is disputed in another frame, its second place has no direction in this one, so that cover is round.

**Cost.** One more look-up for each landmark named. It was not timed.

**Test.** `test_a_tag_that_is_only_a_hinge_is_given_as_the_robot_sees_it`, in `tests/engines/clustered/fleet/test_planners.py`.
