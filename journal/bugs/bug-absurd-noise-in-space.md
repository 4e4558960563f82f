# K27: in 3D, a sensor that states a nanometre makes solves crawl (open)

**Found by** [the tests at the edges of the limits](bug-wall-closure-stops-robot.md).

**What a trace showed.** One robot's sightings state 10⁻⁹ and err by centimetres. Its peer rejects them all, and takes 0.2 s. The robot [keeps its own](bug-noisy-robots-own-map.md), so each sighting that it tries
has a χ² of up to 10¹⁶. One belief takes about 110 solves and 3,500 steps, and nine of the full ones don't converge.

Since [damped steps follow the curve of a range](bug-ranges-never-converge.md), those solves converge and the robot settles. One belief still takes 4 to 16 s, and rejects up to 410 of its 430 sightings.

**Not tried.** Rejecting its own too would end this, at the price given there.

**Later.** Only a belief that the robot makes before it has heard a peer is slow: 9 s, against 0.2 s afterwards. Alone, it has no typical robot to compare its noise with, so it tests each sighting.
The [allowance](../giving-up.md) now bounds that search, and the robot says `stalled` meanwhile. It is still far slower than an ordinary one.

**Test.** An expected failure in `tests/engines/clustered/fleet/test_edges_of_the_limits.py`.
