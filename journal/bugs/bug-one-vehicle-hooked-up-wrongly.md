# One vehicle that is hooked up wrongly blurs its peers' map

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Three robots with priors each drive for 20 s, and one gives its bearings clockwise. In three of three fleets, three or four sound tags were disputed. In one, a sound peer's prior was rejected too, and another's sigma was 22 m.
Positions that are posted without `"model":"position"` disputed up to four tags, even with all of that robot's sightings rejected. Depths in place of ranges left a sound peer a sigma of 3.8 m.
That vehicle's own poses were up to 246 sigma off, which the first test overlooked. The robot was never in `noisy_robots`.

With odd input it is worse. If a camera that sees all round gives the size of x as its range, none of four fleets had settled after 35 s, and two stalled because their search for false measurements gave up.

**Cause.** Not traced. Bearings in degrees and a wrong tag size are named and cost nothing, so it seems that a smooth error of any other shape is judged track by track.

**Fix, for the wrong answer.** [One cover](../one-cover.md) blames that camera for the whole drive, and every robot is then within 2 sigma.
The disputes stay, and sound peers' poses are 2 to 7 times wider than before, but their means are at the batch solution of their evidence.

**Test.** `test_clockwise_bearings_leave_every_robot_covered`. The stall has no test.
