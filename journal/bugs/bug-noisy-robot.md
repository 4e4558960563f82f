# W21 and N7: a noisy robot was not named, or was weighted down in secret

**Found by** the maps' tester and the reader of the code, both models.

**How it showed.** With sightings 7 times noisier than stated, a robot was not named, and its peers' error bars grew 4 times. At 4.6 times its sum was
weighted down, while the evidence said full weight: 23 mm from the batch, and settled.

**Causes.** Only pieces and sums state a misfit, and path that is too noisy for a piece comes as single measurements. And the evidence has no way to
state a weight, so any reweighting breaks its meaning.

**Fix.** Nothing is reweighted. Lone sightings of one tag are compared with each other by odometry, which shows their noise with no solve. A robot that is
over 4 times noisier than the typical one is named, and its peers reject its sightings, and the pieces that hold them. Its steps, priors and closures stay.
It keeps its own sightings, since it needs its poses. Its own `noise_scale` is at least its factor: the fleet's pooled one, which we used at first, was 4.4 for
a robot that was 8 times noisier among three, and falls towards 1 as the fleet grows.

**Not chosen.** Full weight for all is simplest, and is true to the evidence. But a robot that states millimetres then rules everyone's map.

**Cost.** Peers lack the tags that only the noisy robot has seen, and that robot's own map is worse than a reweighted one. Up to 5 times its stated noise, path is
summed: it then counts at full weight, is not named, and widens everyone's error bars. Trusted sightings are never rejected. A later tester had a tag that only such sightings held 8 sigma off, so peers add
to each tag's covariance what their true noise would (`excess`). Poses get no such addition.

**Tests.** `tests/engines/clustered/fleet/test_noisy_robots.py`. The test in `test_false_anchors.py` that asked for the reweighted map asks for the map
without that robot, to 0.1 mm.
