# A small `protection_m` was a little too low, or too high

**Open in part.** The whole fix below is `../levels-that-feel-forces.patch`, against the commit that undid it. It broke three frozen schedules, all in queries that are in the frame of one of the robot's own poses:
7730027 got 1.6 mm for the batch's 0.11, 13001064 got 0.05 mm for 0.16, and 6165 got 1.09 for 1.20. Why was not traced. That frame's origin is the place to look first. With no fix at all, quick schedule 2 got 0.24 mm for 0.39.

So a cautious part of it is in the code. The estimate may only raise a level, and by at most 0.8 mm. That bound was chosen knowing both the worst shortfall that was seen, 0.6 mm, and the audit's slack of 1 mm.
It uses only the robot's own closures, so asks are unchanged. All four schedules pass, and so does the level of 6.83 mm. A level that is too high stays so, and a peer's closure still counts for nothing. The 60 drawn pairs were not run again.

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
| **the gap from the pins' strains alone, by their own conditionals** | The patch. None of the 60 is off, and 80130 passes |

**Fix.** `answers/stiffening.py` states each nearby closure's gap, and `gaussian/protection.py` takes off what its stiffness would. It is a signed estimate, inside the margin of 1.2 that the level already had.
The peer's pose is taken to follow its nearest pin as a pose on this robot's path would, over as many steps. For that both ends must know both poses' ids. So an ask now has its owner's, and the other end keeps it in a field that was unused there.

**Cost.** One more number in an ask, and nothing more on disk. Among eight robots, 6% of `nearby` queries have such a closure, and the median query took 21 ms where it had taken 19. No step or solve pays.

**Left.** Of 32 pairs with 15 or 40 closures beside both priors, one still has a level of 0.69 mm for 0.88. An end that an earlier release stored, or that came back after lost notes, lacks the owner's pose, and counts as before.

**Tests.** `test_a_closure_beside_a_peers_prior_counts`, `test_such_a_level_is_one_to_one_and_a_half` and `test_a_small_protection`.
