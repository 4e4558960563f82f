# What the fixes of release 0.5 cost at size

**The problem.** Receipts, lineage records, kept closure ends, cold selections and the new tests for odometry and tags were each measured on a few dozen robots.
Together they cost 24 virtual robots 20% more CPU and 14% more bytes than f84919f, and nobody had run 400. On 32 cores those have 80 ms a robot-second.

## 400 robots

`python -m benchmarks.full_size run underfold --seed 52031 --set duration_s=100`, on a 32-core machine that ran nothing else. The commits ran alternately, in the order of the rows.
It is one seed and a short shift, and 44d2f38 lacks the later fixes and the two changes below.

| commit | first seen settled, s | last seen unsettled, s | floor, s | CPU in the last minute, ms a robot-s | CPU of the whole run, ms a robot-s | sent, kB a robot-s | peak memory p50, most, MB | worst, mm | least sigma ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f84919f | 31.5 | 9.6 | 9.8 | 34.6 | 56.9 | 9.88 | 60, 76 | 1.4 | 1.042 |
| 44d2f38 | 37.2 | 9.4 | 11.5 | 43.7 | 64.0 | 10.69 | 66, 80 | 1.6 | 1.046 |
| f84919f | 31.6 | 5.0 | 9.9 | 38.3 | 55.5 | 9.83 | 60, 77 | 1.7 | 1.042 |
| 44d2f38 | 35.9 | 4.6 | 11.2 | 42.7 | 63.1 | 10.63 | 65, 81 | 1.5 | 1.046 |
| f84919f | 32.1 | 10.3 | 10.2 | 34.3 | 52.2 | 9.83 | 60, 77 | 1.7 | 1.040 |
| 44d2f38 | 35.9 | 5.1 | 11.4 | 46.2 | 66.9 | 10.52 | 65, 82 | 1.7 | 1.046 |

**Promise 4 was broken in all six runs**, and the other four held. By the medians, the fixes cost 4.3 s of settling, 26% more CPU in the last minute (14% by the machine's own count of the whole run), 8% more bytes and 5 MB.

No answer that was asked for later than 10.3 s was wrong, but the last right one arrived after more than 31 s. The runs don't show when in between the fleet settled.
The [watch](watching.md) asks 400 robots for a solve each, and that may be much of the gap. The runs' folders were not kept, so this is a guess.

## Where it goes

120 robots of `underfold` on 18 km for 90 s, seed 7, in virtual time under cProfile, one run each on a busy machine:

| | f84919f | a61bc6b |
| --- | --- | --- |
| CPU in the shift, ms a robot-s | 35.8 | 43.2 |
| bytes a robot-s | 2,753 | 3,009 |
| sums, raw records at the end | 95, 521 | 117, 525 |
| settle time, s | 4.75 | 4.25 |
| a solve while settling, ms | 85 | 112 |

The shift took 59 s more of 402. No single cause is large:

| part | more, s | what was done |
| --- | --- | --- |
| The simulator's copies of archives | 13 | Nothing, since no real robot makes them. Most of it is in a function of one line, so it is probably the garbage collector, which took a sixth of a later run. |
| Checksums of the log, which read it back | 8, net of the marks that they replace | Nothing. From SQLite a block of 1,024 takes 1.9 ms, or 0.13 ms a robot-second, and that doesn't grow. |
| `_not_overtaken`, with NumPy calls for each robot in each choice | 7 | Removed, see below. |
| Reading lineage records and states | 6 | Nothing. A life floods four lineage records, 50 B in all, and none with later pieces. |
| Sorting the sums' sides twice in each choice | 4 | Halved, see below. |
| The test for a wrong tag size, in each solve | 4 | Nothing, since it decides answers. |
| 7% more steps, a quarter more sums, and small parts | the rest | Nothing. I did not find out why there are more sums. |

On one robot's disk from minute 15 of a run of 400 (132 sums, 1,500 raw records), a warm solve went from 129 to 136 ms, a snapshot from 157 to 161 ms, and memory from 31 to 33 MB.
A start went from 443 to 330 ms and a cold solve from 306 to 227 ms, but those were timed once.

## What each change gained by itself

| change | before | after | how it was measured |
| --- | --- | --- | --- |
| Look for an overtaken pin only where a conditional opens summed path | 5.06 s | 0.27 s | Both versions ran on each of the 7,263 choices of the 120 robots, without the profiler. That is 0.4 ms a robot-second, or 1.6% of the run. They agreed there, and on 20,000 random inputs. |
| Sort the believed sides once for each choice | 0.36 to 0.39 ms | 0.20 ms | `believed` and `coverage` on the disk of minute 15, three times alternately. At that many choices it would be 0.1 ms a robot-second. |

So they take back about a tenth of what the fixes cost, and neither has been run with 400 robots. With both, 20 real robots for 60 s took 35.2 ms a robot-second over the whole run, against 31.1 for f84919f (one run each, at the same time).

**Wrong guesses.** I expected a pass over the whole fleet in each step, or a record flooded with every piece, to be most of the cost. I found neither.
The checksums led the profile, but on a real disk they are cheap. Taking them from the batches in memory would risk a checksum that differs from the log's, which casts a robot out, so I left them.

**The whole main job** (fa7ea42, 15 minutes, seed 70419, one run on 32 idle cores) kept all five promises. It settled in 17.1 s, with 38 ms of CPU a robot-second, 80 MB and 5.4 kB a robot-second.
Release 0.4.2 took 16.6 and 22 s, 37 and 50 ms, 72 MB and 4.7 kB on two other seeds. So the CPU is within the spread of seeds, while memory and bytes are 11% and 15% higher. The 31 to 37 s of the short shifts did not recur.

## With retiring, calibration and whereabouts

| the main job, one run each | seed | settled, s | floor of what was sent, s | CPU, ms | MB | kB/s |
| --- | --- | --- | --- | --- | --- | --- |
| fa7ea42 | 70419 | 17.1 | 6.9 | 38 | 80 | 5.41 |
| 23628ea | 81733 | 24.2 | 9.0 | 43 | 81 | 6.15 |

The seeds differ, and seeds alone have made 5 s of difference. Twenty robots of `underfold` for 120 s in virtual time took 25% more CPU than at f84919f, and sent 24% more, in one run each.
By their own entries, the whereabouts cost 4.7% of the bytes, the logs' writers up to 3.6% and the counts of closures 1.5%. Calibration costs about 8% of the CPU.

Run alternately on an idle machine, 400 robots for 100 s settled in 19.8, 18.3 and 17.7 s at 717b443, and in 19.4, 20.2 and 18.5 s at 21ff7821, with 12% more CPU and 11% more bytes. All six runs kept all five promises.

## With sums that join after restarts, and the wider calibration

7ad71ab and c7bb102 ran alternately, three times each, with `by-the-hour` on 21 cores (seed 83003, 40 robots, 4,800 s at speed 15) beside `deep` on 11 (seed 83004, 20 vehicles, 200 s).
The host was busy during the first three runs, and a limit of 530 s cut six audits short. A pair of figures is the first eighth of the shift and the last, which has the split.

| run, in order | raw records | CPU, ms | memory, MB | a solve, ms | a restart, ms | `by-the-hour` | `deep` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old, busy | 116, 1,154 | 31, 113 | 42, 94 | 159, 11,519 | 202, 5,070 | no verdict | nobody settled in 55 s |
| new, busy | 217, 875 | 32, 46 | 47, 88 | 407, 5,849 | 414, 5,636 | no verdict | 30.6 s, so promise 4 broke |
| old, busy | 115, 1,073 | 32, 42 | 41, 97 | 226, 11,829 | 504, 6,370 | no verdict | nobody settled |
| new | 115, 216 | 32, 32 | 44, 63 | 293, 270 | 239, 277 | all held, 20.6 s | all held, 21.1 s |
| old | 111, 1,107 | 31, 34 | 42, 97 | 162, 2,315 | 198, 4,004 | all held, 20.3 s | nobody settled |
| new | 118, 207 | 32, 32 | 43, 62 | 267, 299 | 275, 421 | all held, 12.2 s | all held, 24.8 s |

The robots need about 19 of the 21 cores, and a fleet that falls behind grows as the old one did. Two tries of the same case beside other work fell over 2,000 s behind, and showed only that.
With seed 83105 at 916a3ca, on shared cores, 20 vehicles of `deep` took 35.1 s, of which what was sent needed 26.1 s. One robot's poses were also 1.59 times as wide as the audit's.

The main job at f51cea8 (seed 84517, one run, with one or two other processes beside its first nine minutes) kept all five promises and settled in 25.1 s, with a floor of 9.8 s.
It took 64 ms of CPU, 86 MB and 7.38 kB/s. That is half as much CPU again as at 23628ea, and a fifth more bytes, on another seed. The 40 robots above show no such rise.

## On one seed, against the last release

f84919f and 0c56a28 ran alternately on 32 cores, with 400 robots of `underfold` for 120 s, seed 85211. All six runs kept all five promises. CPU and memory are of the median robot.

| run, in order | settled, s | CPU, s | memory, MB |
| --- | --- | --- | --- |
| old | 17.6 | 6.6 | 63 |
| new, on a busy host | 27.4 | 10.7 | 72 |
| old, on a busy host | 24.9 | 7.9 | 63 |
| new | 23.5 | 9.9 | 71 |
| old | 14.6 | 5.9 | 63 |
| new | 19.0 | 9.3 | 71 |

So the rise is real, and it grows with the fleet. In virtual time on one seed, 093c487 took about 1.2 times the old CPU with 60 robots, and 1.4 times with 400. The profile is flat.
Reviews of relics were 5% of it, and the pass over all states in each step 1.4%. A state had grown from 9 bytes to 47 with its pose, which was most of the added traffic; 10 have since been taken off.

## The first whole shift

Forty robots worked for 8 hours at c7f62b0 (seed 83301, speed 14, on 26 cores, with other work on the other six). All five promises held, they settled in 17.6 s, and the audit took 199 s.
The feed fell up to 15 s behind. The manual's results have the hours. All five costs miss the aim of 1.2 times: raw records grew 1.53 times, CPU 1.22, memory 1.64, a solve 2.05 and a restart 3.91.
Raw records were nearly level for four hours. Memory grew steadily, by about 4.6 MB an hour.
