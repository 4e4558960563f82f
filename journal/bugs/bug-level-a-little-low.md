# A small `protection_m` is a little too low. Open

**Found** by the fault search, once a level could be only 0.1 mm under the audit's.

**How it shows.** In schedule 5173 a nearby tag had a level of 3.05 mm, where the batch has 3.18 mm. In schedule 28 it had 6.83 for 7.34. Both have passed since the timing changed, with no fix.

**Cause,** traced in schedule 28. A closure eight steps from the pose joins it to a peer's pose, seven steps from that peer's prior. It is a force, and so has no stiffness in the belief.
Without that one closure the batch gives 5.83 mm, and the robot's figure before its margin is 5.69.

**Tried.** In `Stakes.weighed`, promote a closure if `5.5 * np.sqrt(_largest(dragged)) * gives * _MOVE_M` is over 0.3 mm. That is how far a prior's fault that just passes would move a pose through it.
Schedule 80130, whose level is too high, then passes, though its timing changes too. It was not kept: promoted closures stay raw for good, and what that costs a large fleet has not been measured.

**Tests.** `test_a_closure_beside_a_peers_prior_counts` holds the side that is too low, and `test_a_small_protection` the side that is too high.
