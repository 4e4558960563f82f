# Why textbook belief propagation is only the baseline

**Problem.** The obvious design is per-variable Gaussian belief propagation (GBP): each robot owns its
variables and factors, and messages on shared edges replace each other. It was built first, as `--engine loopy`.
The tag `baseline` (commit abc4fc0) is the first fleet that ran it from end to end. It keeps what was
acknowledged and answers when cut off, and it misses both numerical promises on every scenario tried.

## What the engine measures

Virtual time, 12 robots, 4 seeds each, 30 s after the last measurement, at commit 0fcfb01:

| scenario | shift (s) | worst from batch (mm) | sigma over the batch's, least / median | truth in 95% ellipses |
| --- | --- | --- | --- | --- |
| `demo` | 40 | 68 | 0.029 / 0.35 | 31% |
| `dense-closures` | 120 | 300 | 0.015 / 0.52 | 24% |
| `flapping` | 120 | 453 | 0.008 / 0.31 | 16% |
| `rejoin` | 360 | 1,785 | 0.002 / 0.29 | 6% |

We expected dense closures to be the worst case for variances. They are not: the least ratio follows the
length of the shift and of the tunnels. The damaging loops are the ordinary ones, pose to landmark to next
pose, fifty times a second, each bringing back the same drift as if it were news. Replacing messages does cure
resending, but no count of copies is involved here: one fresh copy of each message is already overconfident.

## Is it a fair baseline?

It has a forward and backward sweep twice a second, so news crosses up to 6,000 factors in a round and not one. It
has Huber factors, relinearises at every sweep, sums a robot's sightings into one message per landmark, and
counts a shared survey once. On trees its means and variances are exact (`tests/engines/loopy`). With 4 robots and a
20 s shift, the worst distance from the batch solution, in mm, was:

| seconds after the last measurement | 0 | 30 | 300 | 900 | least sigma ratio |
| --- | --- | --- | --- | --- | --- |
| send a message when it has moved 0.1 mm (`baseline`) | 69 | 23 | 7.6 | 5.9, and silent | 0.060 |
| **send it when it has moved 1 µm** | 69 | 25 | 8.8 | 1.4 | 0.060 |
| the same, with links and a budget 100 times larger | 71 | 26 | 7.5 | 1.3 | 0.060 |
| the same at 100 kbps, undamped | 55 | 15 | 3.9 | 0.1 | 0.060 |

So the fixed point is the batch solution, the radio is not what holds it back at this size, and nothing moves
the variances. The first row was our mistake. A threshold of a hundredth of the goal looked safe, but where a
round removes so little of the error, tiny steps do not mean that the end is near.

Damping was chosen on 6 robots and 40 s, one seed, 30 s after the shift (worst mm):

| share of the old message kept | 0 | 0.1 | **0.3** | 0.6 |
| --- | --- | --- | --- | --- |
| `dense-closures` | 95 | 92 | 83 | 72 |
| `tight-closures` | 41 | 40 | 38 | 39 |
| `untagged` | 45 | 43 | 37 | 30 |
| `outliers` | 1,377 | 1,327 | 1,331 | 1,810 |

No value wins everywhere and none comes near 1 cm, so the middle one stays.

## Repairs that were tried before, and failed

These figures are from a linearised study made before the engine, which is not in this repository: 4 robots on a 600 m
line and 16 on a 2.4 km ring, 6 minutes of data, with synchronous, lossless rounds.

| for the means | result |
| --- | --- |
| per-variable GBP, 10,000 rounds | 0.86 to 3.1 m from batch |
| each robot solves its own subgraph exactly, 10,000 rounds | 0.04 to 3.1 m; a round removes 1e-4 to 2e-8 of the slowest error |
| that, with Chebyshev acceleration | diverges without surveys; 308 to 853 rounds with them |
| with Anderson acceleration (history 50) | 98 to 293 rounds, and still 2 to 3 m off on the ring without surveys |
| with GMRES | 92 to 453 rounds, where 100 kbps allows 21 to 27 in 30 s; each needs fleet-wide inner products |

| for the variances | median sigma over the exact one | why not |
| --- | --- | --- |
| none | 0.007 to 0.18 | ellipses cover 2 to 20% |
| a spanning tree of single factors | 9 to 32 | safe and useless |
| a tree of robots, one closure an edge | 2.2 to 15 | the same |
| covariance intersection, best weights | 1.4 to 3.1 | loose, and its means are not the batch's |
| each of K messages at 1/K | 1.2 to 3.3 | as low as 0.84, so not safe |
| a tree of robots, one joint message an edge | 1.0 to 1.2 | 6 to 15 kB a message, and the tree must follow the links |

The last row pointed the way: joint messages on a graph with no loops are exact. The clustered engine gets such
a graph by making the whole map one variable, which needs no tree of robots.
