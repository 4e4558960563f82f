# T4: in 3D, and with tight closures, closures stay raw on old ground too. Mostly mended

**Found by** the stress tester, a model. Two robots went to and fro in 200 m of tunnel, and held 290 MB more after an hour.

**The question.** [The rule for promotion](../promotion.md) was set on new ground. On ground that is well known the map gives way little, so perhaps a frozen force is safe there.

**Tried.** In virtual time, for 15 minutes in 200 m of tunnel, with both tests of strength switched off after the first five minutes. Each row is one run, and gives the worst robot.

| mine | robots | seed | as it is | terms on old ground | raw records, as it is and with terms |
| --- | --- | --- | --- | --- | --- |
| `levels`, one level | 2 | 12 | 0.6 mm, 0.03 mrad | 7.4 mm, **1.77 mrad** | 1,940, 560 |
| | 2 | 13 | | 5.8 mm, 0.78 mrad | |
| `tight-closures` | 2 | 12 | 0.5 mm, 0.01 mrad | 1.4 mm, 0.24 mrad | 1,998, 635 |
| | 2 | 13 | | 1.4 mm, 0.34 mrad | |
| | 4 | 14 | | 8.6 mm, **1.84 mrad** | |

So terms break the 1 mrad in both kinds of mine, within ten minutes. After the first two runs of `tight-closures` we had thought that the rule could be eased there.

**What it costs.** About three raw records a closure, or 4,000 for each robot-hour, which every robot holds and solves.

**Since then.** We had thought that a fix needs forces that follow the map. A rule that weighs each closure's real effect was enough: see [retiring closures](../retiring-closures.md).

**Test.** `tests/engines/clustered/fleet/test_old_ground.py`, still an expected failure for the closures beside a prior.
