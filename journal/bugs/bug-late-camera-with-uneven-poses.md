# A late camera was not covered if poses came at uneven times

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A camera is 0.1 s late, and its vehicle stops and starts among tags for 80 s. Poses come at 10 Hz and at each picture's stamp; or 15% of them are missing; or one comes every 20 cm.
In five of five drives the lag was not found, and `/v1/nearby` covered 22 to 40%, with misses of 8 to 18 sigma. One lost 7 true steps. With even poses, or with no lag, it covered 95% or more.

**Cause.** The lag is counted in poses, and multiplied by the steps beside each (`chain/sensitivity.py`, `sensors/lags.py`). A lag that is steady in seconds fits no such number.

**Fix.** Each step has a *span*: its time over the usual step's, from the log's `t`. The lag multiplies the step over its span. Of 16 such drives in virtual time, 15 are covered. One with a pose every 20 cm and a narrow view still shows no lag, and is 14 sigma off.

| option | outcome |
| --- | --- |
| the mean of 20 steps, with no times | Not built: with a pose every 20 cm, all steps are alike at any speed |
| always believe `t` | Not built: a client may stamp a whole batch alike, or by its arrival |
| **believe a block's times unless they make its speeds rougher than its steps** | Kept. Even logs have spans of exactly one, and are as before |

**A regression,** found by a tester, a model. The first version compared the median roughness alone, so a few stamps that came in a burst passed, and gave speeds of 100 times the true ones. One late camera lost 76 true steps.
The mean must now pass too, and the tester's 14 drives are as they were before the fix.

The audit's own estimate had the same fault, and called four of six right answers 2.5 to 2.8 times too wide. It now goes by the times too, in code of its own.

**A lag that was found, and dropped.** Of 30 more drives with a pose every 20 cm, two missed. In one, at 36 sigma, the lag explained a χ² of 1,045. But the fit without it had a χ² of 4.2 on its first step, whose span is a guess,
and steps are held against the typical one, which had 0.1. So the whole fit was dropped as faulty. A step may now keep a hundredth of what the errors explain, and all of 24 such drives are within 4 sigma.
The cover for sensors that disagree, which came meanwhile, leaves three of them 4.6 sigma off by itself, with no lag found.
The other, at 11 sigma, has a lag of 0.04 s that its log shows by only 3.5 sigma. That is [the limit](../limits.md#a-bias-that-is-likely-but-not-sure) that a gyro's bias has too.

**Cost.** Eight bytes a step in a robot's scratch files, and eight a measurement in the audit. If `t` changes its rate in mid-drive, as in a replay, the lag seems to change too: one such drive lost three true measurements and disputed a tag, and was still covered. A drive with keyframes still counts its lag in poses.

**The one pose of a stop.** With a pose every 20 cm, the step into that pose has the whole stop in it, so its speed was nearly nil. But its neighbours place it, and the lag holds those back.
With a view of 1.2 rad, tags beside it were 6.6 and 8.4 sigma off in 2 of 8 drives. The speed of the next step left 5 sigma, and that of the quickest step within two leaves 3.5.

**The 14 sigma** were [mended later](../as-sharp-as-the-oracle.md). With a view of 0.8 rad, 5 of 16 drives show the robot no lag, and `/v1/nearby` is 12 to 15 sigma off. Their poses are within 2.2 sigma, and the status bounds the lag rightly.
The robot's own test gives 3.4 to 4.3 sigma, where it needs 4.5. A batch that is given the true speeds and looks for nothing else finds 3.8, 4.3, 4.4, 5.2 and 5.4.
So three of the five are beyond any test at one false alarm in 100,000, and all are under the six sigma that the manual promises. [The cover](../one-cover.md) never looks, since no verdict falls.
A lower gate was not tried: it is tested again and again by 400 sound robots. Covering a likely lag in part, as a likely gyro bias is, would be the next thing to try.

**Tests.** `tests/verdicts/test_uneven_poses.py` and `tests/verdicts/test_fixes_and_uneven_poses.py`.
