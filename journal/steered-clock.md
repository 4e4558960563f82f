# A clock that follows the cores, and a shift that can stop

**Problem.** The one run of 400 robots for 8 hours had its speed fixed in advance, at 7. The robots fell behind for good in hour 5, and 331 core-hours gave no verdict,
because a run could not be slowed, resumed or ended early. A stopped fleet's clock ran on: stopped at 34 s, it resumed at 308 s and fed the gap at once.
[shift-clock.md](shift-clock.md) has the fixed clock that this replaces.

All figures are single runs on three cores of a shared machine, whose host took 0 to 40% of them.

## How machines keep one time

The first seat of the roll call that is in the shift sets the speed once a second. It announces each change 0.75 s ahead, as "from this time of the shift on". So all turn at the same
moment, however late they hear. A follower knows that the seat read its clock between question and answer, and mends only an error beyond that. It jumps ahead, or stands still.
The robots' time of day is the shift's time plus one epoch for the fleet, so the machines' own clocks have no say in an age.

These options lost on paper, and were not built:

| option | why not |
| --- | --- |
| Each machine steers towards the seat's reading | A change of 3 that is heard 0.5 s late is 1.5 s of skew, which is all the slack that the audit gives an age |
| Barriers, as in a parallel simulation | A machine that loses power stops the rest, and robots' timers see a clock that moves in jerks |
| Go by the CPU's load | It misses a slow disk and one slow thread, and on a shared machine it never lets the clock run |
| Timers that are set again at each change | It needs a message to every process. A timer instead waits 0.25 real seconds at most while the clock is steered, and may ring early. A fixed speed pays nothing |

A speed is a lease of 10 real seconds, and then falls to real time. Three of five machines, which were all the seats, were killed for 25 s with a patience of 15 s.
The other two fell to real time together, the three rejoined at 128 s, and all five promises held.

## How much lag to aim at

A robot's lag is its feed's beyond one post, plus its engine's backlog, plus the wait for its pulse. A machine's is the geometric mean of 1 s + lag, less 1 s, so that one long solve
counts for little. `underfold`, 8 robots for 420 s, seed 5:

| clock | speed | cores idle | staleness: median, p99 | MB sent | p99 of a post, ms |
| --- | --- | --- | --- | --- | --- |
| fixed | 3 | 46% | 10.6, 18.8 s | 3.21 | 38 |
| fixed | 6 | 18% | 11.4, 21.7 s | 3.13 | 43 |
| aim at 0.6 s | 8.1 | 3% | 13.8, 29.5 s | 3.29 | 52 |
| aim at 0.25 s | 7.0 | 17% | 12.1, 24.4 s | 3.11 | 51 |
| the same, smoothed on each machine | 5.8 | 12% | 11.4, 21.4 s | 3.11 | 40 |
| **0.2 s beyond a step's own gap, smoothed** (the host took 19%) | 4.5 | 5% | 11.4, 21.3 s | 3.17 | 99 |

We guessed that a lag of 1 s would be harmless beside a staleness of 11 s. It filled the cores, and added 10 s to the p99. So a fleet at full speed is a little staler than in real time,
and its hours should be compared with each other. The cores' own speed changed between these runs, so the idle share says more than the speed does.

The smoothing is for many machines, where the worst of 40 noisy readings would always be high.

**On many machines that was not enough.** 400 robots ran on borrowed machines of 8 cores, whose hosts took from 0 to 62% of each one's time, in bursts. These are single runs of a few minutes.

| the speed follows | machines | speed | cores busy |
| --- | --- | --- | --- |
| the worst machine, at 0.2 s | 50 | 2.5 to 3.8 | about 20% |
| the median machine at 0.2 s, and the worst at 1.6 s | 50 | 5 | about 35%, and 90% with the host's share on the worst five |
| the same | the 25 whose hosts had taken least | 6.3 at first, and 3.5 ten minutes later | about 50% |
| the median at 0.4 s, and the worst at 6 s | 50 | 8 at first, and 4.6 in the second hour | about 33% |
| **the same, but one machine in 16 may lag by 8 times as much** | the same 50, in the same shift | 7.2 in the minutes after the change | about 50% |

A machine whose host is busy wakes late, so it has a steady lag of some 60 real ms that no slower clock removes. At 0.2 s of the shift, that alone capped the speed at 3.
Every machine has the same number of robots, so the worst one sets the pace. I guessed that bad hosts stay bad, and kept the best 25 machines, at half the price. Ten minutes later three of those had lost 31 to 47%: the bursts move.
So no choice of machines helps, and the few that are starved must be let fall behind. A second cause was one robot's solve of 4 to 10 real seconds, which at 7 times real time passes the limit of 30 s, and which a slower clock doesn't shorten.

**The price is staleness.** Its median rose from 21 to 28 s, and its p99 from under 40 s to 50 to 300 s in many minutes, since a starved machine's robots report late. The limits were each tried once, and were chosen to finish that run.
Dealing robots to machines by their speed would be the better cure, and was not built.

## What failed

- **A plain proportional and integral controller** sank to its floor of 0.02 while a pile of lag drained, in a model whose capacity fell from 40 to 0.3. A robot's timers follow the clock, so that slows the draining too.
  The speed now never falls while the strain does.
- **Counting every robot's rise in lag.** A wiped robot takes few measurements while it fetches the map, and the fetch takes seconds of the *shift*. A slower clock would make it last longer. We saw that by reading.
  A robot that is catching up now counts only after 120 s of the shift and 30 real ones without a gain.
- **The same holds for any wait that is made on purpose.** With a constant lag of 0.2 s, the model ran at 30% of its capacity. So a step's gap is taken off, and `backlog_s` must leave out any other such wait.
- **Five poses after each query,** for the timeline, each took a solve of 0.7 s. They now stop after 0.1 s in all.
- **A log's mark is behind its end.** A killed run resumed 1.2 s before its last stored measurement, until the logs were read beyond their marks.

## Where a stopped shift stands

It is the later of the logbook's last entry and the newest time in any robot's log. A durable lease on the clock would be exact too, but a slow disk would then stall a run in real time.
The clock is held there *before* the robots start. Otherwise they would see their time of day step back by hours, and take that for a corrected clock.
A machine that returns to a running fleet jumps ahead in all three readings, which to its robots is a pause.

The logbook keeps acknowledgements, mid-shift answers, cuts, bytes and minutes. Without it, the audit took a returned machine's robots for off the air since the start.

## The audit of a whole shift

`benchmarks/audit_scale.py time underfold --set duration_s=28800` with 3 and 12 robots, and the links of all 400:

| part | before | after |
| --- | --- | --- |
| a desk's peak in the step for the sensors' calibration, which any wide error bar brings on | 10 to 14 GB; over 60 s a robot | 2.0 GiB; 15 s |
| the radio groups of every second, from 4.9 million link events | 41 s | 16 s |
| a machine that returns in hour 4 finds its links | about 35 s, playing stale links meanwhile | 0.1 s |
| the leader counts what a returned machine's robots had been fed | 6 s a robot, so 240 s for a tenth of the fleet | nothing: the feeder knows |
| 11.5 million acknowledgements at the leader | tuples, over 1 GB by count | 184 MB |

The first would have ended the run: five desks on a machine of 32 GiB. The estimate of the odometry's noise factorised a robot's whole log with no dropping. It now takes 40,000 poses, in stretches of 1,000 all along the log.
We first took the first 40,000, and a second reader saw that wheels which were rough only then would excuse a whole shift.
A machine also has no more desks than its free memory holds, and no more than shorten a round: five for ten robots on eight cores.

For 400 robots on 40 machines, each desk has two robots. **This is a count, and has not been run:**

| phase | seconds | from |
| --- | --- | --- |
| the links' history, beside reading the logs back | 80 | 76 measured; about 25 a robot |
| outlines, answers, sketches and the plan | 70 | 4 a robot; the leader's share is a guess |
| three steps | 270 | 12 a robot, twice; 25 to 40 at the leader; 6 GB over the network |
| comparing, two exact covariances, timed answers and groups | 130 | 21 s for two covariances at 4 hours; 16 measured |
| **a settled fleet** | **550** | |
| calibration, if error bars are wide; covariances in doubt | 90; up to 300 | |

The leader took 0.45 kB for each variable, and the shift has 21 million. With the links that is about 13 GB, beside 12 GB of desks.
A fleet that ends in several groups, or unsettled, takes the steps again for each evidence.

## Open

The third known fault of long runs is the engine's: a robot that fetches the map acknowledges a large post only afterwards.
The seats are the first three machines, so one rack may take them all. The rest then keep real time until one returns.
