# K15, K16, K45: sums in 3D ended over 1 cm off, or filled the links

**Found by** the accuracy benchmark and the fault search, and traced by a model that read the code.

**How it showed.** `levels` seed 11047 ended 16.5 mm off. Search seeds 70066, 70134, 7300387, 7300931 and 7301135 lacked
evidence at 30 s.

**Cause.** A sum is linearised once. Tags along a tunnel barely hold its twist, so later evidence bends it far. And nearly
every closure was promoted, each with a conditional of 230 bytes.

**Fix.** `Ground.may_sum` is false in space. Stored sums are read and used as before.

That left seeds 70134 and 7301135 incomplete. A raw factor's bytes grow with the cube of its tags, and with tags 1.5 m apart it was
six times its measurements: 685 kB for 13,500. Shorter pieces don't help, since the tags in view stay. So a factor that is over
1 kB larger than its measurements gives way to them.

| 8 robots, 4 minutes, `levels` | 11047 | 11048 | 11049 |
| --- | --- | --- | --- |
| worst, summed | 16.53 mm | 7.58 | 1.37 |
| worst, raw | 0.07 mm | 0.10 | 0.07 |
| sent, summed | 3.2 MB | 1.0 | 2.5 |
| sent, raw | 7.2 MB | 2.6 | 7.0 |

**Cost.** 2.2 to 2.8 times the bytes, and no more CPU. Bytes, memory and solve time grow with a 3D shift. Where factors give way, the
two mines above sent a half and a quarter of the bytes, for 2.5 and 1.5 times the CPU. `levels` sends the same.

**Test.** `tests/engines/clustered/fleet/test_space.py`. The search seeds take over a minute each, so they are no tests.
