# A small `protection_m` was a little too low, or too high

**Found** by the fault search, once a level could be only 0.1 mm under the audit's.

**How it showed.** A nearby tag had a level of 6.83 mm where the batch has 7.34, and in schedule 80130 one had 5.7 for 2.7.
To see how common that is, we drew pairs of robots with one to six closures, most of them within 40 steps of a prior. In 11 of 60 a level was too low, by up to 0.6 mm.

**Cause.** A false prior drags its pin from where the tags would put it, and the poses beside the pin follow. A closure to one of those passes a part of that on to the other robot.
But a closure that is a force has no stiffness in the belief, so the level knew nothing of it.

| option | outcome |
| --- | --- |
| promote each closure that could pass on 0.3 mm | It mends both cases. But it promoted about 860 more closures in the main job, which stay raw for good, and broke 15 tests |
| add a bound, for any closure near a peer's prior | Not built. A bound can't mend a level that is too high. And a pose may be near a prior in metres but far from it in steps, where by estimate the bound is 1.5 mm and the truth nil |
| the gap from the peer's pin, and from a rigid fit of the tags | None of 220 drawn pairs was off. But 80130 has dozens of closures, and gave 15 mm for 4.9. We take it that a fault bends the tags, which a rigid fit mistakes for a gap |
| **the gap from the pins' strains alone, by their own conditionals** | Chosen. None of the 60 is off, and 80130 passes |

**Fix.** `answers/stiffening.py` states each nearby closure's gap, and `gaussian/protection.py` takes off what its stiffness would. It is a signed estimate.
The peer's pose is taken to follow its nearest pin as a pose on this robot's path would, over as many steps. For that both ends must know both poses' ids. So an ask now has its owner's, and the other end keeps it in a field that was unused there.

**Cost.** One more number in an ask, and nothing more on disk. Among eight robots, 6% of `nearby` queries have such a closure, and the median query took 21 ms where it had taken 19. No step or solve pays.

## The estimate was undone once

It broke three frozen schedules: 7730027 got 1.6 mm for the batch's 0.11, 13001064 got 0.05 mm for 0.16, and 6165 got 1.09 for 1.20. So for a while it could only raise a level, by at most 0.8 mm, and only by the robot's own closures.
That left levels too high (22 mm for 13 in schedule 27001057) and too low (0.38 for 0.51 in 31038 of `used-ids`, and 2.65 for 3.02 in 9930011).

We had guessed that the frame's origin was at fault. Setting each level with and without the estimate beside the batch's showed two other things.

1. The poses' noise included what covers their calibration, which the batch doesn't have. With biased wheels, that passed a peer's fault on to the whole path. That was 7730027, and the estimate now takes the bare noise.
2. The rest is the guess at the peer's path. In each case that was off, the true effect was up to a half more than the estimated one.

So the level is now the larger of those at 0.75 and 1.5 times the estimate. A level is convex in that share, so this bounds every share between. The limit of 0.8 mm is gone.

| 5,449 levels in 9 known and 21 further fresh schedules, of which 2,112 are beside closures | outside the audit's limits |
| --- | --- |
| no estimate | 13 |
| the estimate as it is | 2 |
| **the larger at 0.75 and 1.5 times it** | 0. The lowest is 0.03 mm under the batch's, and the highest 0.28 mm over 1.5 times it |

Those shares were chosen from the known schedules. A half in place of 0.75 passed 38 schedules, and then left 80130 at 5.7 mm for 3.0. With 1.25 in place of 1.5, two schedules would be at the lower limit.
So a level that is all from closures is 1.8 times the batch's. Such levels have been under a millimetre, which the audit allows, and that errs on the safe side.

## Closures were counted twice

A change of timing in the exchange gave schedule 4010 a query whose level was 3.19 mm, for the batch's 3.47. It is 5.9 mm with no estimate, so the true share there is about a half.
The lower share was made 0.6 to pass it, and we blamed the guess at the peer's path. That was wrong: the batch has 6.75 mm without those closures, where the belief has 4.90 before its margin.
A pin's conditional already carries the closures' stiffness, up to the 9% of its variance that answers put back. The estimate took all of it off again. A level is a difference of two moves, so that 9% was 27% of this one.

| that query, before the margin | mm |
| --- | --- |
| the batch | 3.47 |
| the estimate as it was | 2.04 |
| with each peer's path apart, and free of this robot's pins | 2.16 |
| with conditionals that carry no stiffness | 3.37 |
| **the estimate, less what the conditionals carry** | 3.49 |

The lower share is 0.75 again, and schedule 4010 is the test.

## Closures between two other robots. Open

In seed 910003 of `new-drives`, robot 2 gives 3.7 mm where the batch has 5.0. We had blamed its local frame, but that is only the frame of any `nearby` query.
The fault is in a survey that the rest checks by a share of 0.002. Fourteen closures between robots 1 and 4 pass it on, and robot 2 hangs from robot 4 by raw path. Without those fourteen the batch has 3.17 mm, and no other pair's closures move it by 0.01.
They are forces, so only their two ends know their stiffness, and no estimate on robot 2 can have it. Each conditional would have to name the closures beside it, with their other ends. That changes what is flooded, and was not built (`test_a_level_allows_for_closures_between_two_peers`).

**Left.** It is still an estimate. An exact level needs the gains of the peer's pose on the peer's pins, which only that peer has. An end that an earlier release stored, or that came back after lost notes, lacks the owner's pose, and counts for nothing.

**Tests.** `test_a_closure_beside_a_peers_prior_counts`, `test_such_a_level_is_one_to_one_and_a_half`, `test_closures_that_hold_a_pose` and `test_a_protection_level_allows_for_closures`.
