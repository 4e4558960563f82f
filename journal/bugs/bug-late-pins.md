# A peer's headings don't follow a pose that is dragged later

**Found by** the tester of the core under faults, a model.

**How it shows.** Two robots with rough sensors drive together on well-mapped ground, with hundreds of loose closures, which become terms. One later closes sharp loops to its own poses there, or gets priors on them.
Headings end up to 1.4 mrad off, and "settled". Positions stay within 5 mm.

**Cause.** The two ends of a closure agree its force given the tags alone. A pin drags its own robot's poses by about their sigma, here 4 mrad, and the crowd of closures should pass a third of that on to the peer.
Pins that exist when a closure is agreed are weighed, and promote it. Later ones can't be. In our rebuild the dragged robot is 0.11 mrad off and its peer 1.34, and both were under 0.1 before the priors.

**What was weighed, and not built.** Promoting every crowd that could pass on 0.3 mrad would, by our estimate, take the ordinary bursts of the main job too. The cure is to restate a cavity with the pin's drag in it.
That drag comes from a solve of the map, on which no letter depends today, and the peer's own pins would then answer back.

**Fixed** since: see `dragged-closures.md`.

**Test.** `test_a_peers_poses_follow_those_that_late_priors_drag`.
