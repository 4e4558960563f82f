# The figures of release 0.2

As its manual had them, with their commits; the commands are those of ad41e66. They are of
[the engine that 0.3 replaced](release-0.2-design.md), and are kept as the baseline.

## Benchmarks

Every figure is from `driftmap run` with real processes and 100 kbps links, on AMD EPYC virtual machines whose speeds
differ by up to a factor of two. Each row is one run. Data sets, outliers and
coverage have their own pages, and iSAM2 is in the journal.

```sh
python -m benchmarks.full_size cases
python -m benchmarks.full_size run halves --seed 1 --set duration_s=340 --settle 150 --out runs/halves
python -m benchmarks.full_size table runs/*          # `course DIR` shows one run minute by minute
```

- **32 cores** are four machines of 8, unless a row says otherwise.
- **Settled** is when the last robot's right answer arrived. The floor is the time that the bytes actually
  sent need on the tightest cut. Times over 30 s, which miss promise 4, are bold.
- **CPU** is in ms a robot-second over the last minute of the shift, with radio, feed and supervisor. 32 cores give 80.
- **Memory** is private memory then, in MB: the median and the most.
- Promises 1, 2, 3 and 5 held in every run unless it says otherwise.

### 400 robots for 15 minutes

`underfold`, at f809eca. The feed was never more than 1.1 s behind.

| | seed 21 | seed 22 | goal |
| --- | --- | --- | --- |
| settled (floor), s | **52.4** (54.1) | **67.1** (64.7) | 30, then 10 |
| robots right within 30 s; the median robot, s | 397; 20.7 | 396; 15.7 | |
| worst from the batch solution, mm; least sigma ratio | 2.4; 1.044 | 2.4; 1.043 | 10; 1 |
| false closures rejected; no good measurement was | 4,304 of 4,304 | 4,474 of 4,474 | |
| CPU in minutes 7.5 to 10, and in minute 15 | 33, 40 | 34, 35 | 40, then 20 |
| memory | 90, 106 | 88, 103 | 100 |
| staleness in mid-shift, median and p99, s | 13, 45 | 14, 26 | p99 30 |
| link use while up, p99 and most, kbps | 30, 93 | 33, 90 | most 40 |
| acknowledgement, p99, ms | 18 | 16 | 50 |
| a robot's restart, s | 4 to 6 | 4 to 5 | |

The last few robots set the time, and it is at its floor: they are fetching a backlog through a full link. In seed 22
not every robot ever said that it had settled, so promise 2 was not checked. `v1` needed 64 cores for this shift, and
took 160 s, about 55 ms of CPU and 172 MB.

### Faults as the measurements stop

400 robots, seed 1, at f809eca. Partitions last 5 minutes and heal at the stop.

| case | shift, s | settled (floor), s | median robot, s | worst, mm |
| --- | --- | --- | --- | --- |
| `underfold`, with no fault (at aa2b73c) | 300 | 24.1 (12.5) | 22.4 | 2.3 |
| `mid-shift-return`: `connected`, with no fault in its last 2 minutes | 480 | 16.3 (10.2) | 12.8 | 2.1 |
| `cut-killed`: a robot on the tightest cut dies | 300 | 21.4 (11.9) | 18.5 | 1.9 |
| `wiped`: a robot starts with an empty disk | 300 | 20.8 (12.6) | 14.8 | 2.0 |
| `one-returns` | 340 | 29.8 (13.6) | 27.2 | 2.1 |
| `halves` | 340 | **99.4** (63.6) | 61.4 | 2.1 |
| `halves-cut-killed` | 340 | **130.3** (99.9) | 53.9 | 2.2 |
| `20-fragments` | 340 | **not by 150** (113.5) | 143.8 | 16.5 at 150 s |
| `halves-30min` (seed 11, at 684d3ca, not audited) | 1,920 | **not by 334**: 81 robots said they had | | |

When large groups join, every robot has a backlog, and in the runs that were profiled the cores were full for as long
as it moved. While one robot returned in mid-shift, the others' ages of their peers had a median of 12.5 s and a p99 of
23.0 s, against 12.3 and 22.7 two minutes earlier. (In the minute between, before the return, they were 21.8 and 51.1.)

With a 200 m range (`200m`, 10 minutes, seed 11, at 684d3ca) the fleet ended in 61 groups, at 20 ms of CPU and 52 MB.
The audit's allowance covered 339 robots: 334 were right within 30 s and all by 33.1 s, at worst 6.8 mm off. Promises 3
and 4 are unproven for the rest.

### Queries

Each finds new measurements, and pays for a solve. Times are in ms, as the median and p99; the goals for p99 are 100
for a 200 m box and 1,000 for the whole map. `python benchmarks/queries.py DIR` times the other calls.

| 400 robots | 200 m box | whole map | acknowledgement, p99 |
| --- | --- | --- | --- |
| `mid-shift-return`, 8 minutes, at f809eca | 193, 467 | 192, 452 | 14 |
| `killing`, one every 4 s (seed 11, at 684d3ca): the first 460 s | 108, 318 | 118, 335 | |
| the same, all 10 minutes | 121, 11,100 | 124, 1,460 | 179 |
| the last 100 s of 8 hours | 334, 935 | 310, 775 | 267 |

Seed 11 splits in two by itself for minutes, and joins again at about 470 s. The backlog then filled the 32 cores to
the end of the shift. In `killing`, 386 robots were right by 38 s, and 12 were not by 90 s.

### Growth

| robots | cores | settled (floor), s | CPU | memory | sent by a robot, kB/s | busiest link, kbps |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 2 | 5.3 (0.8) | 18 | 47, 51 | 1.2 | 4 |
| 50 | 4 | 4.6 (1.2) | 27 | 55, 59 | 1.7 | 5 |
| 100 | 8 | 5.6 (2.9) | 27 | 55, 59 | 2.8 | 22 |
| 200 | 16 | 9.7 (5.5) | 29 | 68, 78 | 4.6 | 45 |

These are 10 minutes of seed 11, at 684d3ca; 400 robots, above, send 8.5 to 8.8 kB/s. The promise stops holding near 400.

| 400 robots | run | settled (floor), s | CPU | memory | sent, kB/s |
| --- | --- | --- | --- | --- | --- |
| 8 landmarks in view | 5 minutes, seed 1, f809eca | **41.3** (41.9); 399 robots within 30 | 48 | 102, 137 | 16.7 |
| 4 in view | 10 minutes, seed 11, 684d3ca | **not by 90** (88.7) | 33, then 68 | 115, 141 | 13.0 |
| 8 in view | the same | **not by 90** (89.2) | 37, then 74 | 153, 201 | 17.5 |
| 3D, on 64 cores | the same | **not by 90**; not audited | 43, rising to 150 | 303, 488 | |

"Then" is after seed 11's halves have joined. In those two runs promise 2 was not checked, and promise 3 held in the 385
and 17 answers that were compared. In 3D the cores were full before then; 40% of the time went on reviews' solves.

### A whole shift

`8-hours`, seed 1, at aa2b73c, on 26 machines of 8 cores: 825,560,444 measurements and 230 million poses, through
the robots at 20 times real time. The exchange fell behind at that speed, so 115 s before the end the fleet was
killed, restarted, and given 270 s of faster links; the rest ran in real time
(why). Its end is therefore harder than a real shift's.

| hour | 1 | 2 | 4 | 6 | 7 | the last minute, in real time |
| --- | --- | --- | --- | --- | --- | --- |
| CPU for each second of the shift | 12.5 | 17 | 19 | 22 | 23 | 265, still catching up |
| memory | 146, 178 | 170, 194 | 191, 215 | 214, 272 | 227, 285 | 244, 273 |

Restarting all 400 robots at once took 142 s. One robot's disk held 215 MB.

| promise | |
| --- | --- |
| 1 | held: every measurement was read back unchanged |
| 2 | not checked, since the robots never said that they had settled |
| 3 | held in the 3 answers that one batch solve could judge, with a least sigma ratio of 1.047; not checked in 397 |
| 4 | **broken**: at 100 s no answer was complete, and the robots that were asked were still agreeing closures. Those 3 answers were within 6.0 mm and **1.2 mrad** of the batch solution over their own evidence, which rejected all 125,287 false closures and 4 good measurements |
| 5 | held |

### Many machines

**51 machines**, 50 of them with one core; `underfold` for 6 minutes, seed 24, at f809eca. In mid-shift two lost power
and came back, one was lost for good, and the network was split in halves for 60 s. The 392 robots that were left
settled in **42.4 s** (floor 32.1; median 29.1), 1.3 mm from the batch solution.

**2,000 robots in 300 km**, 157 hops across, on 263 machines (2 cores each, and one of 8); `2000`, seed 1, at 1fdcb75.
The shift ran to its end and no robot crashed, but it **had not settled after 60 s**: the robots that were asked held
53 to 93% of the measurements (5th to 95th percentile). The audit was stopped unfinished, so no promise was checked.
In mid-shift, 515 of 526 robots said that they were behind. In the last minute CPU was 138 and memory 274, 401; over the
shift, a 200 m box took a median of 1.1 s.

Every robot is sent every record, so the load on the busiest link grows with the fleet: 45 kbps at 200 robots and 50 to
93 at 400. That predicts a full link at 450 to 800 robots. Memory grows by about 0.1 MB for each robot in the fleet.
A fleet of 1,000 machines has not been started.

### Against earlier versions

Old and new were run alternately, three times each, on one idle 32-core machine, and every run was audited.

| `connected`, 400 robots, 120 s; seeds 11, 12, 13 | `v1` | f809eca |
| --- | --- | --- |
| seen settled by, s | 51.5, 53.1, 47.3 | 22.9, 26.5, 11.7 |
| last seen unsettled, s | 16.1, 17.3, 9.4 | 18.1, 21.7, 5.9 |
| CPU of the whole run, s | 4,207, 4,432, 3,792 | 2,043, 2,067, 1,970 |
| memory a robot, MB | 86 to 87 | 57 |
| staleness, p99, s | 41, 27, 27 | 54, 24, 24 |
| worst from the batch solution, mm; least sigma ratio | 3.7, 3.4, 2.9; 1.043 | 1.8, 2.0, 1.8; 1.044 |

The true settle time lies between the first two rows, and `v1`'s watcher was too slow to narrow that. So the CPU is
halved, but **these runs don't prove a shorter settle time**. The source has grown from 33,616 to 44,203 lines.

| `shift`, 24 robots, 60 s | `baseline`, with `--engine loopy` | ce384b4 |
| --- | --- | --- |
| settled, s | not by 45, in any | 3.9, 3.3, 3.3 |
| worst from the batch solution, mm; least sigma ratio | 146 to 152; 0.013 | 1.0; 1.046 |
| CPU a robot, s; memory, MB | 6.3, 8.8, 7.3; 20 | 1.5, 1.6, 1.4; 25 |
| staleness, median, s | 2.5 | 11 |

### 24 robots for 5 minutes

`driftmap run SCENARIO --out DIR`, at 506debb, with all five at once on 32 cores that other fleets kept full. All five
promises held in each. No sigma ratio was under 1.045, and the median was 1.05.

| scenario | settled, s | floor, s | worst from batch, mm |
| --- | --- | --- | --- |
| `shift` | 6.0 | 1.3 | 1.3 |
| `portal-only` | 12.3 | 1.3 | 1.5 |
| `untagged` | 11.9 | 1.7 | 1.4 |
| `split` | 4.7 | 0.8 | 1.5 |
| `tight-closures`, in which every closure is promoted | 21.6 | 13.9 | 2.0 |

### The first run

From a fresh clone with empty caches, on 2 cores of a busy machine, the README's demo takes 95 s at 0b59894: 14 to install,
6 to import, 29 to compile, 30 for the shift, 10 to settle and 6 to probe and audit.

## Public data sets

Every set below was run by `driftmap run PATH`: one process per robot, every pair linked at 100 kbps, and the same
settings throughout. Of the 24, 22 were seen within 1 cm and 1 mrad of the batch optimum in 30 s.
Two miss. Formats says how a file becomes a fleet.

```sh
python benchmarks/data_sets.py DATA_FOLDER [PART_OF_A_NAME ...] [--jobs N]
```

A set without times is replayed in 3 s, so nearly all its bytes are sent while settling. COSMO-Bench (`kth_`, `ntu_`)
and MRCLAM are replayed 15 times as fast as they were recorded, over links that are no faster.

Each row is one run, three or four at a time on 32 cores of an AMD EPYC that other work kept full. Settle times of the
larger sets are mostly solving, so they follow the load.

### Settling and accuracy

| set | robots | promises | settled, s | floor, s | from batch, mm | mrad | cost | best known | rejected | sigma ratio: least | median | noise scale | sent, kB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| intel | 5 | held | 2.7 | 1.6 | 0.04 | 0.00 | 22.5021 | 22.5021 | 0 of 789 | 1.050 | 1.05 | 1.00 | 445 |
| CSAIL | 5 | held | 1.9 | 0.5 | 0.96 | 0.06 | 20.2754 | 20.2754 | 0 of 132 | 1.046 | 1.05 | 1.00 | 104 |
| MIT | 5 | held | 2.2 | 0.6 | 0.19 | 0.00 | 20.6035 | 20.6035 | 0 of 24 | 1.050 | 1.23 | 1.00 | 177 |
| kitti_05 | 5 | held | 1.9 | 0.3 | 2.53 | 0.04 | 78.5519 | 78.5519 | 0 of 70 | 1.047 | 1.05 | 1.00 | 93 |
| input_INTEL_g2o | 5 | held | 1.9 | 0.5 | 1.14 | 0.08 | 107.919 | 107.919 | 0 of 260 | 1.049 | 1.05 | 1.00 | 187 |
| manhattanOlson3500 | 5 | held | 4.6 | 3.1 | 0.04 | 0.00 | 73.0394 | 73.0394 | 0 of 2103 | 1.050 | 1.05 | 1.00 | 896 |
| city10000 | 5 | held | 20.1 | 16.6 | 0.01 | 0.00 | 255.994 | 255.994 | 0 of 10692 | 1.050 | 1.05 | 1.00 | 3,238 |
| smallGrid3D | 5 | held | 1.5 | 0.3 | 0.01 | 0.00 | 517.925 | 517.925 | 0 of 177 | 1.050 | 1.16 | 1.00 | 118 |
| sphere2500 | 5 | held | 6.3 | 3.7 | 0.04 | 0.00 | 675.701 | 675.701 | 0 of 2454 | 1.050 | 1.05 | 1.00 | 1,269 |
| parking-garage | 5 | held | 11.2 | 10.1 | 0.59 | 0.01 | 0.634192 | 0.634192 | 0 of 4619 | 1.050 | 1.05 | 1.00 | 1,624 |
| cubicle | 5 | **4 broken** | - | 14.2 | 0.01 | 0.00 | 1079.82 | 1454.66 | 10 of 11522 | 1.050 | 1.05 | 1.00 | 3,747 |
| unordered | 5 | held | 1.3 | 0.2 | 0.02 | 0.00 | 0.0579859 | 0.0579859 | 0 of 21 | 1.050 | 1.05 | 1.00 | 83 |
| dlr | 5 | held | 12.8 | 5.4 | 0.61 | 0.15 | 28428.8 | 28428.8 | 0 of 14313 | 1.019 | 1.50 | 1.42 | 1,302 |
| victoriaPark | 5 | held | 8.0 | 3.1 | 3.17 | 0.06 | 3092.06 | 3092.06 | 0 of 3644 | 1.047 | 1.05 | 1.00 | 596 |
| dgs_4robots | 4 | held | 1.4 | 0.2 | 0.00 | 0.00 | 2.77661 | 2.77661 | 0 of 112 | 1.050 | 1.05 | 1.00 | 56 |
| dgs_49robots | 49 | held | 14.8 | 0.5 | 0.02 | 0.00 | 30.2875 | 30.2875 | 0 of 728 | 1.050 | 1.06 | 1.00 | 6,381 |
| pcm_spoiled_8robots | 8 | held | 2.7 | 0.3 | 0.30 | 0.02 | 160.363 | 160.363 | 112 of 224 | 1.048 | 1.05 | 1.00 | 281 |
| mit_tunnels | 8 | held | 21.0 | 2.8 | 1.65 | 0.05 | 47988.9 | 2205.88 | 1637 of 3644 | 1.049 | 2.96 | 2.77 | 2,009 |
| kth_r3_00_d06_d09_d10_wifi | 3 | held | 4.2 | 1.5 | 1.40 | 0.03 | 1592.6 | 1615.02 | 72 of 663 | 1.049 | 1.07 | 1.00 | 411 |
| kth_r3_00_d06_d09_d10_proradio | 3 | held | 4.1 | 1.4 | 1.47 | 0.06 | 2615.35 | 2602.06 | 118 of 1277 | 1.047 | 1.06 | 1.00 | 533 |
| kth_r3_01_n01_n04_n05_wifi | 3 | held | 17.4 | 1.6 | 0.59 | 0.02 | 1212.21 | 1280.78 | 85 of 686 | 1.049 | 1.06 | 1.00 | 422 |
| ntu_r3_02_d02_n04_n13_wifi | 3 | held | 4.1 | 1.4 | 0.77 | 0.04 | 2187.7 | 2187.7 | 30 of 740 | 1.047 | 1.05 | 1.00 | 336 |
| ntu_r3_02_d02_n04_n13_proradio | 3 | held | 3.5 | 1.7 | 1.12 | 0.05 | 2637.53 | 2637.53 | 35 of 908 | 1.047 | 1.05 | 1.00 | 367 |
| MRCLAM_Dataset7 | 5 | **4 broken** | - | 9.3 | 41.30 | 25.18 | 16812.3 | 13868.5 | 9 of 20124 | 1.052 | 1.26 | 1.00 | 6,206 |

- **From batch** is the worst pose or landmark of any robot, against the optimum of the measurements that it accepted.
  **Settled**, **floor** and the **sigma ratio** are as in the audit; the least ratio covers unsettled
  answers too.
- **Cost** is half the sum of squared whitened residuals at that optimum. **Best known** is the lowest that GTSAM 4.3
  found. It leaves out COSMO-Bench's labelled outliers, and what GNC rejects in `pcm_spoiled_8robots` and
  `mit_tunnels`; for MRCLAM it is a Huber cost. Where the two reject different measurements, the costs differ.
  An exact repeat counts once, which lowers `CSAIL`'s cost to 20.2018.
- **Noise scale** widens the error bars where residuals show that the data are noisier than stated. The median
  ratios of `MIT` and `smallGrid3D` come from the curvature term.

### Against the truth

The error is the RMS distance of the poses from the truth, without alignment. *Told* is a central solve that leaves out
the labelled outliers and nothing else; MRCLAM has no labels. Coverage is the share of true positions inside their
95% ellipsoid. Precision and recall are of the rejections.

| set | error, m | told the outliers, m | ratio | coverage | told, at stated noise | false | precision | recall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| manhattanOlson3500 | 1.179 | 1.179 | 1.000 | 100% | 100% | - | - | - |
| kth_r3_00_d06_d09_d10_wifi | 6.394 | 7.569 | 0.845 | 46% | 20% | 72 | 99% | 99% |
| kth_r3_00_d06_d09_d10_proradio | 3.575 | 3.840 | 0.931 | 81% | 87% | 119 | 100% | 99% |
| kth_r3_01_n01_n04_n05_wifi | 2.683 | 3.322 | 0.808 | 92% | 88% | 81 | 95% | 100% |
| ntu_r3_02_d02_n04_n13_wifi | 2.075 | 2.075 | 1.000 | 50% | 44% | 30 | 100% | 100% |
| ntu_r3_02_d02_n04_n13_proradio | 2.467 | 2.467 | 1.000 | 39% | 34% | 35 | 100% | 100% |
| MRCLAM_Dataset7 | 0.140 | 0.181 | 0.773 | 29% | 18% | - | - | - |

With its outliers left in, COSMO-Bench's error is never above the told solve's.

**Real logs are not covered 95% of the time.** COSMO-Bench's residuals are no larger than its stated noise predicts,
so the noise scale stays at 1, and yet the exact batch covariance misses the truth. An error that every measurement
agrees on leaves no residual, and no estimate from residuals can see it.

### Misses

| set | what happens | why |
| --- | --- | --- |
| `cubicle` | It is not settled at 30 s; an earlier run on a busy machine took 81 s | Its noise has long tails, so some closure is always near its limit, and each new belief is judged from nothing: 8 s, during which the robot publishes nothing |
| MRCLAM | At 30 s it is 41 mm and 25 mrad off, with measurements still out | Sightings of robots cut the paths into about 9,000 short pieces. A review of a robot's share takes up to 8 s, and a ruling on thousands of new pieces up to 3 s |

`mit_tunnels` settles, but no gap parts its true closures from its false ones. It keeps 2,007 where GNC keeps 298, and
widens its error bars 2.8 times. The set has no truth to say which choice is better.

### Ten times the largest set

`python -m benchmarks.large_graph` runs a made-up city with 5 robots. CPU and memory are the most of any robot, and
the CPU includes the audit's queries.

| poses | measurements | settled, s | floor, s | from batch, mm | rejected | CPU per robot, s | memory per robot, MB | sent, kB | audit, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 17,795 | 13.6 | 10.8 | 0.18 | 0 | 11 | 169 | 3,057 | 2 |
| 100,000 | 177,556 | 493 | 128 | 0.34 | 0 | 355 | 1,931 | 32,225 | 118 |

Bytes and memory grow in proportion to the graph. Time grows faster: every robot factorises the whole of a pose graph,
which has no landmarks to fold it onto. The larger run shared its cores with other fleets, and its CPU includes a
slower query for all poses than today's, so its times are upper bounds.
The cost of reading alone is in formats.

## The promises and their limits

### 4. One centimetre in 30 s

It holds while the links can carry what a group still lacks. Every robot receives every record, at the
rate of its links.

- **A robot or group that returns from a partition has a backlog of all that it missed.** In a large fleet, behind few
  links, that can take longer than 30 s. Summaries shorten it once the measurements have stopped, but
  they too need the links and the cores, so a long partition that ends with the measurements can still break the promise.
  Meanwhile a robot stays right about the evidence that it has, and its status says `catching_up`.
- Closures across a partition are agreed by letter after it heals. A thousand of them behind one 10 kbps link took over
  200 s, with the fleet saying `catching_up` or `stalled`.
- Every robot solves the whole map, so robots that share cores settle later.
- A pulled closure's force reaches the pose's owner in a letter. If a lasting partition stops that but not the
  closure's record, the poses near it are off by the force's effect: typically under 1 mm, and more at a blind end.
  The same holds if a robot loses its notes while the closure's other robot is out of reach, or if a pose next to the
  closure's end is promoted then. `driftmap search --seed 189` has both, and ends 1.07 mrad off, where 1 is promised.
  Seed 1333, with no priors and a lasting split, ends with a pose 10.5 mm and 1.4 mrad off; its cause has not been traced.
- Untagged tunnels and tight closures promote closures, at about 300 B each on every link.
- Data with no gap between true and false closures, or with paths cut into thousands of pieces, take longer to solve.
  Two of the public sets miss the 30 s for that reason.
- A long tunnel tied at one end magnifies every rounding, and is the hardest case
  for the centimetre.

A lone closure that would join two frames is listed as rejected until a second one agrees. benchmarks.md
has the measured times.

## Experiments in virtual time

### The two engines compared

`loopy` is textbook per-variable belief propagation, with Huber factors and damping. Each row is
`driftmap sweep SCENARIO --engine ENGINE --seeds 4 --no-cut-off`, with 12 robots; `demo` had
`--set duration_s=40`. The figures are from before the tag `v1`.

| scenario | engine | all promises held | settled in, median / most (s) | worst from batch (mm) | sigma over the batch's, least / median | coverage (%) | radio (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `demo` | clustered | 4 of 4 | 3 / 3 | 0.4 | 1.05 / 1.05 | 95 | 1.1 |
| | loopy | 0 of 4 | not in 30 | 68 | 0.029 / 0.35 | 31 | 5.5 |
| `flapping` | clustered | 4 of 4 | 3 / 3 | 1.1 | 1.05 / 1.05 | 95 | 2.5 |
| | loopy | 0 of 4 | not in 30 | 453 | 0.008 / 0.31 | 16 | 11.7 |
| `dense-closures` | clustered | 4 of 4 | 3.5 / 5 | 1.6 | 1.05 / 1.05 | 99 | 5.4 |
| | loopy | 0 of 4 | not in 30 | 300 | 0.015 / 0.52 | 24 | 12.1 |
| `rejoin` | clustered | 4 of 4 | 5 / 10 | 1.8 | 1.05 / 1.05 | 98 | 4.2 |
| | loopy | 0 of 4 | not in 30 | 1,785 | 0.002 / 0.29 | 6 | 26.1 |

Besides promises 3 and 4, `loopy` has two limits: all of a robot's poses are taken to be in one frame, and its
joint and relative answers treat variables as independent.

### Coverage of the clustered engine

Each row is `driftmap sweep SCENARIO --seeds 100`: the truth inside 95% ellipses, in %, with its 95% interval.

| scenario | settled | in mid-shift | on a cut-off robot | median sigma ratio | all promises held |
| --- | --- | --- | --- | --- | --- |
| `demo` | 96.8 (96.3 to 97.4) | 96.0 (94.8 to 97.1) | 96.4 (94.3 to 98.0) | 1.05 | 100 of 100 |
| `straight`, from before the tag `v1` | 96.7 (94.0 to 98.8) | 96.8 (95.9 to 97.6) | 96.8 (95.7 to 97.7) | 2.2 | 100 of 100 |

`straight` is a 2.4 km tunnel tied only at the portal. Its runs settle in at most 9 s, within 3.4 mm of the batch
solution. Its sigma ratio is the allowance for curvature.

### An engine of your own

An engine is a class that takes a `Setup` and has the methods of `Engine`, both in
`src/driftmap/engines/base.py`. It is given measurements and its peers' messages, and returns what to send. The
robot does the storage, the radio and the HTTP API, so the same class works with `run`, `up` and `search`.
Its other keyword arguments are parameters: `--set engine.period=1`, or `--engine 'loopy(damping=0.5,round_s=1)'`.

| to send | use | which is |
| --- | --- | --- |
| state that every robot should hold | a `Record` | flooded, kept on disk, and replaced by a higher revision |
| something for one peer | a `Letter` | routed, and possibly lost, repeated or overtaken |

`examples/best_sighting.py` is a whole engine: dead reckoning, with each
landmark placed by the fleet's one tightest sighting of it.

```sh
PYTHONPATH=examples driftmap sweep demo --robots 4 --set duration_s=20 --seeds 40 \
    --engine clustered,loopy,best_sighting:BestSighting --out three
```

| coverage in %, with its 95% interval | settled | in mid-shift | on a cut-off robot |
| --- | --- | --- | --- |
| clustered | 95.9 (94.2 to 97.4) | 97.9 (95.6 to 99.4) | 96.5 (94.3 to 98.3) |
| loopy | 37.7 (34.8 to 40.5) | 38.0 (30.1 to 45.7) | 42.2 (35.3 to 49.2) |
| best sighting | 92.4 (90.7 to 94.1) | 94.1 (92.5 to 95.6) | 92.5 (90.2 to 94.7) |

## Planning a route

### How often the margins are broken

`python -m benchmarks.planner 300` drives the same route code over 300 seeds in virtual time: 5,400 passes for
each engine. A margin is broken if the true clearance is under 1.5 m. The intervals are 95%, from resampling seeds.

| | `clustered` | `loopy` |
| --- | --- | --- |
| Margin broken | **0.5%** (0.3 to 0.7) | 1.2% (0.9 to 1.5) |
| Broken, had it been a one-sided 95% margin (1.645 sigma) | 4.4% (3.9 to 5.0) | 6.6% (5.9 to 7.2) |
| Real error over stated sigma, RMS | 0.96 | 1.08 |
| Median margin | 12.0 cm | 10.7 cm |

Only one side of an ellipse can hit the pillar, so exact error bars would give 0.7% in the first row and 5% in
the second. `loopy` is close on this route, but not by design: it reports no correlations, and its marginals
are too small.

### Against the batch solution

`tests/view/test_planner_queries.py` asks 103 such questions in each of six mines (2D, 3D, a local frame, loose
starts, far coordinates, no closures), as the measurements stop and once settled, and gives them to the audit.
Over two more seeds of each, means were within 2 mm of the batch solution. Sigmas were at least 1.04 times the
batch's in every direction, and at most 1.10 times on average over directions.

The allowance for curvature is the largest that any of the things asked about needs. So a landmark's block in a
joint answer can be a little larger than its covariance in `/v1/map`.

## The audit

### Large runs

Up to 800,000 measurements, the audit makes one sparse solve from the measurements alone. If an answer disagrees, it
solves again from that answer and keeps the lower cost.

Beyond that it starts from the answers, and eliminates each robot's poses in a process on that robot's machine. The
means are exact. With over 20,000 closures the covariances are upper bounds, which vouch for any answer at least as
wide; up to 64 doubtful ones are solved for exactly. If a machine is lost meanwhile, the run fails for want of its answers.

| Evidence | Measurements | Whole audit in 0.2.0, on AMD EPYC cores |
| --- | --- | --- |
| `underfold`: 400 robots, 15 minutes | 25.8 million | 124 and 181 s on 4 machines |
| the same for 8 hours | 826 million | 730 s on 26 machines |

Each settled group is always compared. Unsettled answers need a solve each, and none is begun after 300 s of those.
`report.json` is written before the first solve, and again as the audit goes on.

```sh
driftmap audit first
```

This audits a finished run's folder again; `--every-answer` lifts the time limit. The input must still be where the
run found it. For a run on many machines, give the command on each.

## A robot's API

### Cost

`python benchmarks/robot_shell.py process` runs four linked robots at 70 measurements a second, with the
records of a 400-robot fleet flooding between them and a stand-in for the engine. On a shared AMD EPYC virtual
machine, in one run of 15 s a row:

| Load | CPU a robot | Acknowledgement: median, p99 |
| --- | --- | --- |
| idle | 7 ms/s | |
| 2 posts a second | 12 ms/s | 4.3 ms, 11 ms |
| 10 posts a second | 29 ms/s | 4.2 ms, 11 ms |
| the same, with 16 clients asking for maps without pause | one core | 7.3 ms, 18 ms |

A map of 7,500 landmarks is 1.3 MB. It came in 47 ms, of which 30 ms was the stand-in's solve, and a 200 m box
of it then came in 3.1 ms.

A post costs far more than the measurements in it, so post about twice a second.

## Commands and the library

### What the simulator costs

`python benchmarks/fleet_overhead.py 400 12` runs 400 robots on the full-size scenario's measurements and
links, with an engine that solves nothing and publishes 240 bytes every 10 s. Two runs, on 16 cores of a 32-core
Linux machine that was busy with other work:

| | a robot (HTTP, log and exchange) | each of 8 relays | each of 8 feeders | the supervisor |
| --- | --- | --- | --- | --- |
| private memory, MB | 14 | 8 | 39 | 23 |

The fleet answered 6 to 7 s after the command, and a restart on a nearly empty disk took 0.08 s. More than 64
robots, at more than two to a core, run at a lower priority, so that they can't slow the radio that is
simulated for them. The exchange has their CPU time.

## What a robot stores

### The log

The format's version is SQLite's `user_version`, now 1; a robot refuses any other. A row of `entries` holds up
to 500 consecutive measurements: their JSON as it was posted, deflated with a fixed dictionary, and a CRC-32
over that, their `seq` range and the time. `driftmap.robot.sqlite_disk.read_log(folder)` yields the
measurements, whether or not the robot is running.

`python benchmarks/robot_shell.py log`, with batches of seven, on a shared AMD EPYC virtual machine:

| Values written with | Posted | Stored | CPU to replay, without the engine |
| --- | --- | --- | --- |
| 17 decimals | 143 B a measurement | 42 B | 2.7 µs |
| 5 decimals | 117 B | 27 B | 2.3 µs |

At 70 measurements a second and 42 bytes each, 8 hours come to 85 MB a robot. A restart replays the whole log,
so its time grows with the shift. The robot answers 503 meanwhile.

## Formats

### Cost

From `python benchmarks/readers.py DATA_FOLDER`: CPU time and growth in peak memory to open a set and read every
stream, on a busy AMD EPYC machine. A data set is held in memory, and a recording is not.

| set | measurements | time | memory | ten times the set: time | memory |
| --- | --- | --- | --- | --- | --- |
| city10000 (g2o, 2D) | 20,692 | 1.2 s | 40 MB | 12.7 s | 338 MB |
| cubicle (g2o, 3D) | 17,275 | 1.2 s | 52 MB | 13.0 s | 420 MB |
| MRCLAM 7 | 42,541 | 3.3 s | 67 MB | 33.4 s | 575 MB |
| a recording of `shift`, 100 s | 171,724 | 0.6 s | 2 MB | 4.0 s | 9 MB |

## Scenarios

### Cost and shape

From `python benchmarks/world.py`, in CPU time on one core of a busy AMD EPYC machine.

| `underfold` for 8 hours | 2D | 3D |
| --- | --- | --- |
| opening it | 0.55 s | 0.64 s |
| one robot's measurements, for each second of the shift | 0.19 ms | 0.28 ms |
| growth in memory over that whole stream | 1 MB | 0 MB |
| starting a stream at its last `seq` | 0.10 s | 0.09 s |
| the links of all 400 robots, for each second of the shift | 1.1 ms | 1.3 ms |

In 20 seeds out of 20, `underfold` ends as one group, 32 to 38 hops across, with 13.5 neighbours a robot. Looked at
every 10 s in mid-shift, it has a median of 7 robots outside its largest group, and at worst 306.
