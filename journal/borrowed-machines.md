# What borrowed machines were asked

Each question was written down before its machines were started.

## One machine of 32 idle cores, 10 January 2027

**Question.** What do 400 real robots send and do after a connected stop and after a heal, and does each big change shorten the settling? The developers' own machine is shared by nine people's tests, so it can't say.
One machine of 32 cores is the least that holds the main job, and it is given back after each set of runs.

[The timelines](where-the-time-goes.md#after-the-work-on-states-steps-the-transport-and-the-solve) are the answer.

## Eight hours of 80 robots, on one such machine

**Question.** Does a whole, split shift finish at all, and what grows in it? This was to be known before 40 machines are borrowed for 400 robots. It was asked of the machine that was held for the runs above, and written down afterwards.

`python -m benchmarks.full_size run 8-hours --seed 61207 --set robots=80`, at 7729f568, on 32 cores with 64 GiB. The fleet was split at 18 of 24 moments. It took 74 minutes, the last ten in real time.

| | hour 1 | hour 4 | hour 7 | hour 8 | hour 8 over hour 1; the aim is 1.25 |
| --- | --- | --- | --- | --- | --- |
| CPU, ms a robot-second | 38 | 41 | 45 | 59 | 1.54 |
| sent, kB a robot-second | 2.1 | 2.3 | 2.4 | 2.6 | 1.24 |
| memory, median and most, MB | 71, 75 | 103, 120 | 128, 152 | 137, 166 | 1.94 |
| staleness, median and p99, s | 18, 27 | 22, 33 | 24, 39 | 25, 56 | 1.39 |
| a pose that takes a solve, ms | 295 | 546 | 960 | 1,330 | 4.5 |
| a restart, s | 0.4 | | | 1.8 | 4.7 |
| sums | 71 | 63 | 67 | 80 | 1.12 |
| **raw records** | 475 | 1,610 | 3,520 | 4,280 | **9.0** |

Hour 8 has the ten minutes in real time, where a robot's ticks cost more, and a wiped robot's refill. I restarted 36 robots in hour 6 and 28 in hour 7 to free disk, which lowers the later memory.

**The fleet kept up to the end, but it is not flat.** The sums are, and the raw records are not: they grow by about 550 an hour, and faster late than early. Solves, starts and memory rise with them.
Stack samples of hours 1 and 7 differ most in the solves that judge the ground, at 4 and 12%.
At the end one robot held 1,287 raw pieces, 1,224 promoted closures and 1,968 conditionals, but only 23 flooded terms. I had expected the splits' terms. Why those pieces stay raw on known ground is the first thing to find, since closures beside them are promoted.

**The machine's disk filled during the settling,** so the settling was not timed. The forecast had left out two things.

- Each robot's scratch files grow by 25 MB an hour, and have no names, so neither `du` nor the timeline showed them. Two caches of its own path are most of that. The forecast now counts them.
- A snapshot has every 20th pose, so it is 10 MB by hour 8, and the watch saved 2 GB of them while the fleet settled. Only the scratch files were added to the forecast.

The same command then resumed the run. All 80 robots started from their disks at once, and said that they had settled within 45 s.
The audit of 164 million measurements took 533 s. Promises 1, 2, 3 and 5 held. Promise 4 is unchecked for its time, and the worst error was 1.13 mm. One of 118 million true measurements was rejected.
The least sigma was 0.9998 of an upper bound on the batch's, where the median was 1.050; that was not traced.

## A rehearsal on twelve small machines

**Question.** Do the steered clock, a power loss with a resumption, and the audit work across real machines? They have run only on one machine's loopback, and a fault in them would waste the 8-hour run of 400 robots.
Twelve machines of two cores are enough to have some that are not among the first three, which lead. They carry 24 robots for an hour of the shift.

**No answer.** The fleet started, and the clock had risen to 4.6 times real time when the work was interrupted and the machines were lost. No power loss or audit was tried.

## The whole shift on fifty machines

**Question.** Do 400 robots finish 8 hours and keep the five promises, what grows at that size, and does a power loss of a tenth of the machines lose anything? One machine of 32 cores would take five hours for the shift alone, and can't hold the audit.
Fifty machines of 8 cores give each robot a core, which should end the shift and its audit in about an hour. The shift can be resumed, so the rehearsal's question is asked here too, in its first third.

**The answer: it finishes, but it is not flat, and it settles in 39.8 s.** Promises 1, 2 and 5 held, promise 4 was broken by its time, and promise 3 is unchecked.

`python -m benchmarks.full_size run 8-hours --seed 58211`, with the engine of c6f908cc and the clock's limits of fe73a563. The first machine was started again in minute 93, to take the steering of 6cc87069.
Each of 50 machines had 8 cores and 8 robots, and their hosts took up to 64% of their time in bursts. It is one run. It lacks the later cuts in memory, raw pieces and the bytes of a heal, so those are unmeasured at this size.
The fleet was split at the end of 478 of the 480 minutes. The shift took 98 minutes, the last ten in real time, and the audit 896 s.

| promise | verdict |
| --- | --- |
| 1 | Held: 824,697,885 acknowledged measurements read back unchanged |
| 2 | Held: 400 beliefs after a replay, and 50 after a restart |
| 3 | **Unchecked.** 482 of 14.5 million covariances were under the audit's upper bound on the batch's, by an amount that was not recorded, and its 300 s proved only 831 others like them. The median ratio was 1.050, and 96.9% of the ellipses held the truth |
| 4 | **Broken: 39.8 s.** The worst error was then 3.99 mm. Half of the robots had given a settled answer by 31.6 s, and 90% by 32.9. The tightest cut was busy for 22.7 s, where what differed needs 4.7 |
| 5 | Held |

All 143,271 false measurements were rejected, and 8 of 594 million true ones.

| | hour 1 | hour 2 | hour 4 | hour 6 | hour 8 | hour 8 over hour 1; the aim is 1.25 |
| --- | --- | --- | --- | --- | --- | --- |
| speed | 7.2 | 6.2 | 6.1 | 5.2 | 4.1 | |
| CPU, ms a robot-second | 53 | 64 | 79 | 83 | 97 | **1.83** |
| sent, kB a robot-second | 4.7 | 4.7 | 4.9 | 4.6 | 5.1 | 1.10 |
| memory, median, MB | 146 | 175 | 235 | 279 | 318 | **2.18** |
| staleness, median, s | 24 | 26 | 29 | 28 | 29 | 1.22 |
| staleness, p99, s | 45 | 56 | 116 | 68 | 168 | **3.71** |
| a pose that takes a solve, ms | 616 | 981 | 1,330 | 1,690 | 2,050 | **3.33** |
| a restart, s | 0.8 | | | | 3.9 | **4.99** |
| sums | 395 | 417 | 490 | 431 | 490 | 1.24 |
| raw records | 2,660 | 3,840 | 5,670 | 6,890 | 8,020 | **3.02** |

The sums and the bytes are flat. The raw records are not, and solves, starts and memory follow them; at minute 158 [three quarters were promoted closures and conditionals](old-ground.md).
The p99 of staleness is partly the price of [letting starved machines fall behind](steered-clock.md): it was 26 to 37 s in the last nine minutes, in real time.

**A power loss.** In minute 211, five machines lost power within 3 s, and were given their command again about 10 s later. They rejoined within 6 to 17 s of that, and lost nothing.
A minute's p99 of acknowledgements, in the whole fleet, had a median of 156 ms in the ten minutes before, and 109 in the eight after. That of `/v1/pose` was 10.2 and 7.6 s, which is no credit: the timeline asks it on the heels of a solve.

**An empty disk.** A robot that was wiped at 27,000 s gave the whole map after 19 real seconds, and had fetched 4.1 MB from 16 neighbours. The clock ran at about 4, so that is some 75 s of the links' time, where the aim is 60.

**Planners.** In minute 471, in real time, 20 callers asked each of two robots five times a second, for 12 s a call. The medians were 2 to 3 ms. The p99s were 21 and 27 ms for `/v1/pose`, 34 and 44 for `/v1/nearby`, and 54 and 66 for `/v1/relative`. The aim is 20.

**The audit** spent 300 s on those covariances, and 245 s on two queries. For each it made the true poses of all 400 robots anew, on one core. Both were [mended afterwards](audit-many-machines.md#proving-them-together).

**The cost** was 772 core-hours for this run, and 918 with three starts that were given up.

- The first two found that [the worst machine set the clock's pace](steered-clock.md).
- The third ran for 83 minutes of the shift on 25 machines. I stopped and resumed it in minute 65 to change a limit, and the sums went from 386 to 1,120 and stayed there. That was [a bug in the seals of a fleet that restarts](old-ground.md), which 12 robots then showed too.
- I had planned two whole runs, the second on the final code. I had reckoned on 10 times real time from 80 robots on one quiet machine, and there was time and budget for one.

## The whole shift again

**Question.** Does the whole shift keep promise 4 with the later changes to a heal and a late solve, and does the mended audit prove promise 3? Only a model of an old heal can be run on one machine, and no map there is old enough to strain the proof.
The first run's pace was set by starved machines, each with a robot on every core and the harness beside them. So this one has 58 machines of 8 cores, with at most 7 robots on each.

**The answer: all five promises held, and it settled in 25.7 s. It is far flatter, but not within 1.25.**

`python -m benchmarks.full_size run 8-hours --seed 40905`, at 8b0c41c0. It is one run, on a fresh seed, with nothing changed or started again but for the power loss. The fleet was split at the end of 470 of the 480 minutes.
The shift took 72 minutes, the last ten in real time, and the audit 599 s. The cost was 684 core-hours.

| promise | verdict |
| --- | --- |
| 1 | Held: 825,151,304 acknowledged measurements read back unchanged |
| 2 | Held: 400 beliefs after a replay, and 58 after a restart |
| 3 | Held. 216 covariances were under the audit's upper bound on the batch's, and all were proved in 29 s. The median ratio was 1.050, and 97.0% of the ellipses held the truth |
| 4 | Held: 25.7 s, and 5.0 mm. Half of the robots had settled by 18.2 s, and 90% by 21.0. The tightest cut was busy for 18.4 s, where what differed needs 4.8 |
| 5 | Held |

All 143,864 false measurements were rejected, and 3 of 595 million true ones.

| | hour 1 | hour 2 | hour 4 | hour 6 | hour 8 | hour 8 over hour 1; the aim is 1.25 | that, in the first run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| speed | 9.2 | 8.4 | 7.6 | 7.3 | 6.8 | | |
| CPU, ms a robot-second | 60 | 66 | 75 | 76 | 81 | **1.36** | 1.83 |
| sent, kB a robot-second | 4.8 | 4.7 | 5.0 | 5.0 | 5.3 | 1.10 | 1.10 |
| memory, median, MB | 110 | 137 | 149 | 173 | 185 | **1.68** | 2.18 |
| staleness, median, s | 25 | 26 | 26 | 26 | 26 | 1.04 | 1.22 |
| staleness, p99, s | 54 | 55 | 53 | 136 | 60 | 1.12 | 3.71 |
| a query that takes a solve, ms | 565 | 622 | 672 | 756 | 790 | **1.40** | 3.33 |
| a restart, s | 1.1 | | | | 2.4 | **2.22** | 4.99 |
| sums | 421 | 460 | 412 | 490 | 421 | 1.00 | 1.24 |
| raw records | 1,300 | 1,330 | 1,330 | 1,580 | 1,650 | **1.27** | 3.02 |

The raw records stood still until the power loss, and [false pauses](false-pauses.md) were the cause of nearly all their earlier growth. The step of about 200 comes with the restart of 42 robots, but was not traced.
Memory still grows by about 8 MB an hour, to a peak of 240 MB where the aim is 160. Hour 1 has the first passes, in which the map is still small.

**What gained the 14 s can't be told apart.** The seed, the machines, the raw records, [the last word](last-word.md) and [the last seconds](late-in-a-shift.md) all changed together.
The tightest cut's share alone fell by 4.3 s, which may be the seed. Young halves still take 33 to 38 s, so another seed with one robot behind a single link could break the promise.

**A power loss.** In minute 230, six machines lost power within 6 s, were given their command again about 5 s later, and lost nothing.
A minute's p99 of acknowledgements, in the whole fleet, was 80 ms at the median of the ten minutes before, and at most 128 ms in the ten from then on. For a `/v1/pose` that takes a solve those are 3.2 s and 6.5 s, which is just over double.

**An empty disk.** The robot that was wiped at 27,000 s gave the whole map after 16 real seconds, and had fetched 3.0 MB from 15 neighbours. The clock ran at about 6, so that is some 95 s of the links' time, where the aim is 60.
It withheld its newest pose for a moment, as it may. That ended the benchmark's own queries on its machine, one of 58, for the rest of the run. The benchmark now goes on.

**The audit** took 240 s longer than the 360 that we had summed from the first run's log. One step of six answers still takes 93 s, which was not traced.

## A thousand robots on a hundred machines

**Question.** Do 1,000 robots in 150 km keep the promises for 15 minutes, across two sites, when a tenth of the machines lose power and one is lost? One machine [could start them with a slowed clock](a-larger-mine.md), but could neither time their settling nor hold their answers.
A hundred machines of 4 cores are the fewest that the case asks for, with about twice the cores that ten robots each need in mid-shift.

**The answer: promises 2, 3 and 5 held. Promise 4 broke, at 50.5 s, for four robots of 990. Promise 1 is unchecked, for the lost machine's logs alone.**

`python -m benchmarks.full_size run 1000 --seed 71304 --settle 120 --patience 120`, at e2b944db. It is one run. The round trip between the sites was 20 ms.
At about second 290, as a split of 750 and 230 robots healed, ten machines lost power within 7 s, and one more was destroyed. The ten were back by second 345.

| | |
| --- | --- |
| read back unchanged | 63,836,368 measurements. Peers still used 95 to 99% of those of the lost robots that the summary lists |
| settled, s | median 18.4, 90% by 24.1, 99% by 26.8, and the last at 50.5 |
| the tightest cut | busy for 45.8 s, where what differed needs 1.7 |
| the worst error; the median sigma over the batch's | 1.7 mm; 1.050 |
| false measurements kept; true ones rejected | none of 11,053; none of 46 million |
| CPU, ms a robot-second | 64 to 114 in the minutes that were looked at, where 400 robots take 40 |
| sent, kB a robot-second | 9 to 19 in those minutes, where 400 robots send 5 |
| peak memory, median, MB | 229 |
| the audit; the cost | 141 s; 172 core-hours |

We had expected the whole fleet to be late, since the traffic and the 80 hops are both 2.5 times those of 400 robots. It was not. The four late robots are probably behind the tightest cut, but that was not traced.
The radio does not forbid the 30 s here: what was sent is the fault, and not what differed. 400 robots in a known map of 300 km were not run.
