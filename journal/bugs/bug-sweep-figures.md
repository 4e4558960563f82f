# R3: `sweep` printed a wrong share of the map, tag error and floor

**Found by** the tester of real use, a model.

| showed as | cause | fix |
| --- | --- | --- |
| 82% of the map held by robots that held everything | a misread id counted as a landmark that they ought to have | false sightings name no landmark |
| a tag error of 8.9 m beside a sigma of 6 cm | a twin that was seen at only one place was scored against the other | the nearer true place counts, on the pages too |
| a floor of 3.8 s under a settle time of 2.0 s | it added a full packet's crossing of the fleet, though packets were short and cross meanwhile. It also counted bytes that were still in a link's queue, which holds 38 s at 2 kbps | the floor is the tightest cut's time for what had left the queues, or an empty packet's crossing if that is more |

**Wrong guess.** The tester and I both blamed the floor on virtual runs having no series for each link. Adding one moved it from 3.8 to 3.7 s.

**Cost.** Floors are lower than those of earlier releases, by about 0.1 s a hop at 100 kbps.

**Tests.** `tests/virtual/test_sweep_figures.py` and `test_floor.py`.
