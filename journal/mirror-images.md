# Ranges alone, and their mirror images

**The problem.** From a straight path, or in space from a level one, a beacon and its mirror image fit the same ranges. Three reports turned out to be this:

- Beside one wall of tags, a lost robot's ranges were listed as used and shaped nothing, so a tag was 10 cm from the batch.
- With four beacons and 4 m of driving, robot and audit took different optima, at costs of 25.50 and 25.05. On a real log the robot's had been the lower.
- A real flight with one beacon moved 0.43 mm at a restart, and was called inflated. We don't have that log. Of 12 made-up level flights, 0.4.2 broke a promise in all, and in 4 a restart moved the beacon by 5 to 9 m.
  That came from starting at the last belief, which [no selection does now](verdicts-without-history.md). All 12 keep every promise.

**Both were wrong.** The robot chose a side by odometry alone, though the path bends to suit either. The audit started a beacon at its dummy bearing, took that bearing for a straight constraint,
and when it started again from an answer it used only the poses. It also called the cover of a mirror image inflated, and wanted `"mine"` for a robot that could be on either side of a wall.

Drives of 10 that broke a promise:

| drive | before | the audit mended alone | both | CPU of the fleet, s |
| --- | --- | --- | --- | --- |
| a stand and 4 m, 4 beacons | 10 | 8 | 0 | 0.25 → 0.63 |
| straight, 4 beacons | 10 | 4 | 0 | 0.19 → 0.27 |
| a bend, 4 beacons | 7 | 0 | 0 | 0.36 → 0.42 |
| a level flight, 1 beacon | 10 | 4 | 0 | 0.60 → 0.75 |
| a level flight, 3 beacons | 10 | 6 | 0 | 0.90 → 1.55 |
| lost beside a wall | 10 | 9 | 0 | 1.00 → 1.31 |
| lost beside two tags | 10 | 10 | 0 | 0.91 → 1.36 |
| lost beside one tag | 6 | 6 | 0 | 0.53 → 0.50 |

With 30 seeds of each, none failed. With a rough gyro, where `nearby` once gave a mirrored tag 89 sigma off, the worst of 18 drives is 2.4 sigma. Beside a wall, 97.5% of the tags of 40 seeds were in their 95% ellipses, so the map needs no cover for the other side. Only the lost robot's own view of the wall does.
A belief with no such landmark pays for one pass over its claims' ends.

| option | outcome |
| --- | --- |
| list a wall's ranges as anonymous | the map is 0.4 mm from the batch of that evidence, but the robot's own poses are 21 mm off with 0.87 of the sigma, and good ranges count as rejected |
| let the audit accept any minimum that nearly ties | a more lenient judge, and it leaves the robot in the worse one. Not built |
| **solve from the other side, and keep the lower** | chosen. Each beacon is tried, then all that tie, then sets of them, for at most 64 solves. A wall is seated in the other frame's shape, and linked on both sides |

**What failed on the way.**

- The audit's exemption for mirror images still left 10 of 80 called inflated. Those beacons lie near the path's own line, with one minimum and a long arc. It now finds those too.
- A wall's ranges are hinges, which come in with no test. With one in 15 false, the linkage failed and the map was 0.7 m off. Dropping them from the finished selection left its conflicts behind, and sigmas 14 times too wide.
  They now go back as refuted, and the selection is made again.
- Three surveyed beacons in space went to an axle, which took them on mixed sides in 2 of 6 flights. They are a wall, if the ranges bear the surveys out.
- The audit at first searched with 60 of a part's ranges, and that noise hid the better of two minima 0.2 apart in χ².

## Two straight drives

Two robots that both had ranges alone missed the batch in 5 of 8 seeds, by up to 8 m. The first gives each tag a side by chance, and the second was placed against that guess.
Flipping the first robot's tags one by one had mended at most 1 seed in 10.

| change | outcome |
| --- | --- |
| no path is placed by tags that may be at their mirror images. A beam search finds the 16 choices of sides in which the two frames' shapes are most alike, and each is linked and solved | all 8 are at the batch, in 2.8 s of CPU for 2.1. The audit called 3 inflated, though their best fit is the mirror image of the truth |
| the audit also solves from the mirror image of the whole | 6 of 6 fresh seeds keep every promise. Reflecting the second path failed all 6 where it bends, so it is placed afresh: 5 of 6 |
| where each robot has a prior, the others' ranges choose a tag's side | all 6 drives keep every promise. Before, 5 rejected 69 to 221 true ranges |

**Left.** With tags on both walls the means are at the batch, but all 6 drives are called inflated. In the one that we traced, a barely seen tag on the path's own line has 2.3 times the batch's sigma, and is the only one that no mirror image excuses.
