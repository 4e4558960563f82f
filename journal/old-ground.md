# What still grew on known ground

**The problem.** In [eight hours of 80 robots](borrowed-machines.md#eight-hours-of-80-robots-on-one-such-machine) the raw records grew ninefold, and solves, starts and memory with them.
Nearly all hung from 79 stretches of sound path that had stayed raw. Each later closure on such a stretch is promoted, cuts it again and pins its other pose, so one stretch had drawn about 15 closures and 55 records.

## A score that grew with the age of the sums

The [test for a nudged tag](nudged-tags.md) frees each tag from the sums in turn. It read the force on that tag from the sums' side, at the joint fit. That is right at the minimum, but a fit is settled only to a fraction of a millimetre,
and the sums' stiffness grows with each pass. So the error grew without limit: scores reached 300,000 where the exact one was 11. It kept about 73 of the 79 stretches raw.

Now what the other unknowns explain is taken out of the residuals first, by the function that already did so for a cut within a track. `test_old_ground.py` holds each score to the whole strain, at 10 and at 10,000 passes.
The 86 tests of moved tags, twins, screening and check surveys pass with it, and so does the budget. 400 robots then logged about five raw stretches in their first hour, on mostly new ground.

**Is the same error elsewhere?** Every test that meets the sums was read for it.

| test | why age doesn't raise its score |
| --- | --- |
| the strain of a whole piece, and a window's | It is the residual of a least-squares solve, which the piece's own information bounds |
| a cut within a short track | It projects, as above |
| `is_pinned_down`, `is_faithful` | They use the covariance, which shrinks, so they only get easier |
| a custodian's clash | Each table gets 5 mm for its layout, however sharp it is |

That is by reading. A lone robot for 4 hours, and three for 2.5 hours in 450 m, left no piece raw on known ground.

## Pieces that fail by where they were cut

The three stretches that stayed raw in five minutes of 400 robots were played again alone, with the same cuts. In one, two tags left the view five looks after the cut. In two, the term was not faithful enough.
[Leaving out more of such looks](clean-pieces-that-stayed-raw.md) had been tried and undone. But none of the three is at fault: another cut passes.

| rule | of those three, raw | the dead end of `test_summed_beside_raw.py`: mm from the batch, raw records |
| --- | --- | --- |
| before | 3 | 0.44, 196 |
| halve any stiff piece that fails, down to 8 poses | 0 | **2.12**, where 2 are allowed; 177 |
| **halve it once if it is unfaithful, and on only for a tag that won't stay put; and only with no raw path in the 1,200 poses before** | 0 | 1.08, 177 |

The first rule was wrong, and not just unlucky. A piece of 17 poses with two tags is faithful by itself, and its bend has only moved into the joint, which nothing tests. Trying until one passes selects for that.
The second rule was chosen after seeing that test fail. The 1,200 poses are a guess, and keep it off ground where pieces fail as a rule.

The start of a piece whose tags leave goes wholly in a joint. With the twelve odd looks of `test_nor_do_two_tags_that_leave_together`, the custodian then finds a χ² of 45 and refuses the term, and that path is raw after all, 7 s later.
That is a six-sigma event, which should go to the judge. At two sigmas a look, the term is taken.

**Among dense tags no piece is halved.** With 47 to 102 tags around each piece, halving turned one robot's raw path into terms of 8 to 10 kB. They were flooded when their custodian died, so a robot with a lost archive fetched 340 kB
in place of about 220, and missed the 30 s (`test_catching_up_first.py`). The limit of 32 tags was chosen after seeing that. A limit of 16 on the piece's own tags did not help.

Moving every cut away from leaving tags would prevent the first kind, but it changes every frozen schedule, and does nothing for the second.

### On stretches that it was not made for

400 robots (`8-hours`, seed 58211) ran without the halving. At minute 158 one held 4,980 raw records, and gained 19 a minute.

| | records |
| --- | --- |
| priors and surveys | 530 |
| raw pieces: 19 stretches, and 198 lone steps | 756 |
| closures promoted on raw path | 486 |
| closures promoted elsewhere: 277 in the first 20 minutes, and then 31 to 73 in each 20 | 615 |
| closures beside a robot's first poses | 35 |
| conditionals | 2,529 |

Fifteen of the stretches were played again alone, against that robot's sums, with the halving.

| stretches | what happened |
| --- | --- |
| 10 | A tag with 3 to 12 looks at one end would not stay put. Nine are now summed whole. The tenth kept 9 poses raw, where the replay forces the old end on every later piece |
| 1 | A false alarm for a tag that has moved. It stays raw |
| 4 | They passed at once. Two are long, from minutes 6 to 11, and have 332 of the pieces; the map was probably too loose there |

So the closures on raw path should fall by well over half. That is inferred: no long shift has run with it.

## A restart of the whole fleet tripled the sums

400 robots were stopped and resumed in minute 65. Their sums went from 386 to 1,450, and were still 1,170 fifteen minutes later.

When all start at once, most lives begin with under half the fleet in reach. So each doubts its disk, and seals the last piece of its earlier life in a sum of its own, with a separator sum for each place that its closures touch.
The fleet vouches for the disk within seconds. But [a seal waited](joining-after-restarts.md#when-a-seal-can-go) until every robot had been in reach, and a large fleet always has one away.

That wait protects those who hold the same path as raw records. It was built for retired path, and [nothing retires any more](no-retirement.md). A life now seals only for doubt, and a start among the robots that have vouched for it would have sealed nothing.
So this life's seals go with the doubt. An earlier life's still wait, since they may be from 0.5.0.

| sums of 12 robots, which restart at 181 to 201 s, two of them cut off since 176 s | 180 s | 215 s | 300 s | 420 s | 600 s |
| --- | --- | --- | --- | --- | --- |
| before | 8 | 43 | 40 | 32 | 31, of which 16 sealed |
| now | 8 | 43 | 27 | 9 | 7 |

In eight seeds, a robot that held the sealed terms as records and was away while they were joined lost nothing at any moment of its next contact. The test that asked for the seal to stay now asks that of an earlier life's sum, and a new one asks for no loss.
The cause on the 400 robots is inferred, since no disk was kept from after the resumption, and they were not run so again. Waiting for a majority before the first piece would avoid the peak too, and was not built: it delays every robot that really starts in a minority.

## The scratch files

| MB an hour, in `underfold` | | if it is missing |
| --- | --- | --- |
| how old poses give way to forces | 10.7 | a fit for each block that gets a new force: 2.0 ms a robot-second, measured with two robots in minute 30 |
| the path's own measurements, as arrays | 6.7 | the log is read and decoded, about twice a second; not timed |
| closures' ends, forces and burdens, and a snapshot's rows | 5 | they are not caches |

I had meant to keep only the newest few megabytes. But closures come to any earlier pass, so the first two are read at random all shift, and the CPU is scarcer than the disk. Deflating a block saves 17%, since it is mostly noise.
So each cache is bounded at 100 MB, and then begins again. A shift in the plane fits; in space, by arithmetic, the first is full in little over an hour. The budget counts these files under `[scratch]`.

The budget's line for `sensors` blamed its growth on an index of the log. Of 63 kB, 56 were the cache of calibrations, which is full by minute 19, and 7 that index.

## What is left

- Among 400 robots, closures that are too strong for a term still add about 8 records a minute in hour 3, with their pins. Many are bursts between two robots that meet, or lie near an earlier pin. They were later traced to [false pauses](false-pauses.md).
- Closures beside a prior, too strong ones and those on raw path still come, ever more slowly: three robots had promoted 9, 14, 17, 19 and 21 after each half hour.
- Path that was raw because the map was loose on the first pass goes on drawing closures. Two robots in 1,200 m had 12 such pieces, and 622 records after 164 minutes.
- CPU in mid-shift is where it was. In 12,485 samples of 400 robots, own path had 14%, increments 9%, solves 9%, closures 7%, thinning the sums 4% and reviewing retained records 3%. Nothing in that is near the half that 20 ms would need.
- The accounts of the sums grow with every visit. In hour 1 of 400 robots they had 44,000 ranges and 39,000 needs.
