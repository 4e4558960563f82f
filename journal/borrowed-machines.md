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
