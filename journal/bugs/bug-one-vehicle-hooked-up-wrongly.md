# One vehicle that is hooked up wrongly blurs its peers' map

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Three robots with priors each drive for 20 s, and one gives its bearings clockwise. In three of three fleets, three or four sound tags were disputed. In one, a sound peer's prior was rejected too, and another's sigma was 22 m.
Positions that are posted without `"model":"position"` disputed up to four tags, even with all of that robot's sightings rejected. Depths in place of ranges left a sound peer a sigma of 3.8 m.
No error bar missed the truth, and the robot was never in `noisy_robots`.

With odd input it is worse. If a camera that sees all round gives the size of x as its range, none of four fleets had settled after 35 s, and two stalled because their search for false measurements gave up.

**Cause.** Not traced. Bearings in degrees and a wrong tag size are named and cost nothing, so it seems that a smooth error of any other shape is judged track by track.

**Test.** `tests/verdicts/test_one_vehicle_hooked_up_wrongly.py` has the disputes. The stall has no test.
