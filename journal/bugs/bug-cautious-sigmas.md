# W13: cautious sigmas shrank the error bars

**Found by** the maps' tester, a model.

**How it showed.** With sightings three times better than stated, and a prior's heading of 0.1 rad as stated, 95% ellipses held 67% of the tags.

**Cause.** The widening for curvature was multiplied by the square of how quiet all residuals were together. Those are nearly all sightings',
and say nothing of the prior or the odometry that the heading's variance comes from.

**What failed.** Dropping the discount is the simplest cure, but five public pose graphs that state 40 to 20,000 times their true variance then
had error bars 1.7 to 2.4 times the batch's. One bound for steps and closures together lost `unordered`, whose tight closures are hardly tested.
Adding the loosest closure's variance lost `parking-garage`, where some closures have no heading.

**Fix.** `outliers/gating/quietness.py` discounts only what the residuals test. That is nothing once there is a landmark. In a pure pose graph, steps and closures
each get a bound from their own redundancy, as if every residual came from their turns, and a prior counts as stated.

A cautious robot's loops at first spoke for an honest robot's dead end too, which made its ellipse seven times too thin. The steps of a robot that is on no loop now count as stated.

**Left.** An honest robot that has few loops is still pooled with cautious ones that have many.

**Cost.** Median sigma ratios of 1.10 on `intel` and `dgs_4robots`, 1.14 on `unordered`, 1.16 on `smallGrid3D` and 1.40 on `dgs_49robots`, where the plain margin is 1.05.

**Tests.** `tests/outliers/test_cautious_sigmas.py`.
