# Sightings with correlated axes put poses metres off

**Found by** the tester of plain use, a model, with random sensors: 20 m, with range and bearing correlated at 0.99999.

**How it showed.** It also takes tags on the floor, passed within about 30 cm. With trusted sightings a tag was 4.8 m off. Without, single poses were 39 cm off, and true steps and sightings were rejected. All said "settled".

**Causes.** Such a sighting is sharp along a spiral about the tag, so Gauss-Newton from odometry diverges there, or ends in a false minimum.

- [Easing](bug-over-a-tag.md) scaled each sighting by its bearing's sigma, which says nothing of the sharp direction.
- An eased fit that had not quite converged lost to a plain one with a thousand times its χ².
- Only windows were eased. Screening, summing and raw pieces used the plain fit.

**Fix.** The blur is now added to the sighting's covariance. `best_fit` keeps the lower χ², and serves raw pieces too. Screening and summing use it if a range is under 1 m.
Of 40 drives with such a sensor, 13 windows were wrong, and now none is. With an uncorrelated sensor of 0.5 m and 1 mrad, 8 were, and now one is.

**Cost.** Where tags are passed within 1 m, each fit of a chain that holds a false measurement is made seven times. Elsewhere screening is as it was.

**Left.** That one window. And a fit can swing for ever between two points near its minimum: one pose by 2.4 cm, in one of 40 other drives. The steps are not damped.

**Tests.** The first two in `tests/engines/clustered/fleet/test_near_passes.py`.

**Since then.** The swing is [damped](../weak-witnesses.md#two-leads-traced).
