# K15, K16, K45: sums in 3D ended over 1 cm off, or filled the links

**Found by** the accuracy benchmark and the fault search, and traced by a model that read the code.

**How it showed.** `levels` seed 11047 ended 16.5 mm off. Search seeds 70066, 70134, 7300387, 7300931 and 7301135 lacked
evidence at 30 s.

**The cause, as we first thought.** A sum is linearised once. Tags along a tunnel barely hold its twist, so later evidence bends it far. And nearly
every closure was promoted, each with a conditional of 230 bytes.

**The first fix, since undone.** No path was summed in space. Stored sums are read and used as before.

That left seeds 70134 and 7301135 incomplete. A raw factor's bytes grow with the cube of its tags, and with tags 1.5 m apart it was
six times its measurements: 685 kB for 13,500. Shorter pieces don't help, since the tags in view stay. So a factor that is over
1 kB larger than its measurements gives way to them.

| 8 robots, 4 minutes, `levels` | 11047 | 11048 | 11049 |
| --- | --- | --- | --- |
| worst, summed | 16.53 mm | 7.58 | 1.37 |
| worst, raw | 0.07 mm | 0.10 | 0.07 |
| sent, summed | 3.2 MB | 1.0 | 2.5 |
| sent, raw | 7.2 MB | 2.6 | 7.0 |

**Cost.** 2.2 to 2.8 times the bytes. Bytes, memory and solve time grow with a 3D shift. Where factors give way, the
two mines above sent a half and a quarter of the bytes, for 2.5 and 1.5 times the CPU. `levels` sends the same.

| `run levels --seed 61`: 16 processes on four shared cores, once each | 0.3.0 | raw |
| --- | --- | --- |
| promises held | 5 | 5 |
| worst | 5.52 mm | 0.10 mm |
| settled after | 11.3 s | 26.4 s |
| bytes a link: median, most | 112 kB, 935 kB | 297 kB, 1,424 kB |
| memory a robot: median, most | 117 MB, 156 MB | 314 MB, 411 MB |
| CPU a robot, median | 14.9 s | 23.6 s |
| a snapshot: median, most | 0.9 s, 2.7 s | 1.4 s, 12.9 s |

**What it has opened.** Both were met by fresh seeds of the accuracy benchmark, and the first by a tester, a model, too.

- Catching up costs the time away (T4's growth likewise). In seed 53008 two groups meet 22 s before the end, and one link needs 60 s for their raw path.
  A robot that missed 5 minutes of eight others on known ground needs 56 s, against 2.3 s with sums.
- A robot that is cut off in mid-transfer holds a peer's raw path with gaps. The fragments share one or two tags, so they are
  [hinges that shape nothing](bug-hinges-in-a-line.md). Seeds 53011 and 53031 end 23 and 30 mm from the batch, and "settled". Sums had no such gaps.

So raw path in space is not right in every case either. Of the first 54 seeds of `levels` from 53000, seven failed: six lacked evidence at 30 s, and three had
an answer 23 to 180 mm off (53039, the worst, was not traced). With sums allowed again, those seven passed, and so did the 12 seeds from 53060, within 7 mm. Seed 11047
was 16.8 mm off as before, and the fault search was not run that way. Which is the lesser harm is open.

**Undone.** The fix broke more than it mended, so path in space is summed again.

| fresh seeds of `levels` in `benchmarks/accuracy.py` | broke a promise | worst |
| --- | --- | --- |
| raw | 7 of 61: six missed the 30 s, and three had a wrong answer | 180 mm |
| summed | 1 of 63: seed 55016, which ran after we had chosen | 13.2 mm |
| summed, the 7 seeds that raw path failed | 0 | 3.5 mm |

The five search seeds above now pass with sums, after other fixes. The factor that gives way to its measurements stays.

**The root.** For each term we took its gradient at the batch solution less the true one, times the batch's response at the worst tag. In each of
the two seeds one term of about 80 made the whole error. It was a piece and its joint at a junction, restated on one tree. That tree measured the piece's tags by torsions from
a tag that only the joint names, and hardly holds. Later evidence moved that tag by 2 to 4 cm, and the piece was bent by the square of that. The linearisation itself was sound.

**The fix.** The piece and the joint each get their own tree, and the two tables are added. Along a plain tunnel the rows are the same as before.

| | 11047 | 55016 |
| --- | --- | --- |
| one tree: the worst term's error in sigmas; the answers' | 0.109; 16.8 mm | 0.178; 13.2 mm |
| two trees | 0.007; 4.6 mm | 0.027; 1.7 mm |

Other changes had meanwhile shifted seed 11047 under 1 cm, so only 55016 and the terms' own errors show this fix by itself.

It costs 1 to 3% more rows in space. Eight more bits mended 11047 too, but left 55016 at 12.3 mm.

**Left.** A tree can still take a long edge to avoid a low triangle, which is the 0.027 above. `HEIGHT_M` of 1.5 made that 0.007 on these two seeds. It was not changed, for want
of fresh seeds to judge it by.
Such a piece now [stays raw](bug-two-sensors.md).

**Measured again.** With nothing summed, seed 53039 is now 0.13 mm off, not 180. We did not trace which fix did that; hinges have since been made to shape their frames. It still lacks 11,000 measurements at 30 s, so
path in space stays summed.

A tester's settled tag that was 11.1 mm off in mid-shift was its checker's error. The tag is one of two hinges to a local frame, and that checker solves each frame alone. The audit has the recorded answer 0.1 mm from the batch.

**Tests.** `tests/engines/clustered/test_joined_terms.py`, and both seeds in `tests/engines/clustered/fleet/test_space.py` under `-m long`. The time away is an expected
failure in `test_long_levers.py`.
