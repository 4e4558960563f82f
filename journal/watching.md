# Measuring the settle time from outside

**The problem.** The settle time is the first moment from which every robot's answer is right. Only answers can
show it, and at 400 robots a round of snapshots is seconds of the whole machine. A watcher that asks too often
measures itself.

## What is asked, and when

A pulse is cheap and has a `belief_version`. A snapshot is fetched only when that has changed, and streams to disk
unread; the audit judges it after the robots have stopped. I had meant to keep compact arrays, but that
parses every answer during the very seconds being measured.

| robots | fetched |
| --- | --- |
| all | when the evidence covers every acknowledged measurement; again 2.5 s after nine in ten have reviewed their records |
| up to 48, or a dozen of a larger fleet | also as soon as they say "settled"; while changing, for at most a tenth of the time |
| the rest | also once the evidence or the belief has rested, for longer each time; for 5 s if they are known to lack something |

The figure is when the right answer *arrived*. Crediting the moment at which its version was first seen would
take the queueing out of it, but engines solve lazily, so the solve itself would go uncounted. The figure errs
high instead.

## How much of the figure is the watching

**The JSON is not the cost**, though I set out to write a faster encoder. 7,500 landmarks take 5.5 ms to encode and
29,000 poses 40 ms. The cost is the solve behind each answer, so what counts is how many are asked for, and when.

| rule | what happened with 400 robots on 32 cores |
| --- | --- |
| whenever the evidence has rested for 1.2 s (`v1`) | Records come in waves, and a lull looks like the end. A 7-minute run saved 3.6 snapshots a robot, the final and mid-shift ones included |
| when the evidence is complete, then at rest (6bc93ea) | Complete at about 10 s, but 15 mm off until reviews had revised some pieces. The last wrong answer was asked for at 16.8 s, and the run reported 39.9 s |
| also after the first revisions (4611560) | not yet measured at that size |

In the second run snapshots were 45% of the engines' work from 10 to 25 s, and took up to 10 s. The watch took a slow
answer for a dear one, and waited twice as long before it asked again. It also waited for "settled", which half the robots
had not said by 20 s, as they review once more after the revisions. So up to 23 of the 40 s were the watch's.
A cost now counts as 1 s at most, and the second round follows the reviews themselves.

Asking only once, after the reviews, would spare 400 solves. But it could never show a fleet whose first answers are
right, which is the fleet that we want. The first round stays.

Polling had a budget for each machine, so four machines of 8 cores polled four times as hard as one of 32. The budget
is now by the core, and goes first to the robots that have not been asked yet, since the last of them sets the figure.

## What went wrong at 400 robots

On 16 shared cores, the first full-size run reported a 29 s snapshot at the 99th percentile, and the progress
lines stopped for as long. I suspected the files being written. A thread that printed the supervisor's stack
whenever its loop was a second late showed otherwise: 19 samples, the most by far, were in reading a robot's private
memory, which walks its page tables. The others were scattered, because the supervisor was one of 400 runnable
processes, and so were the relays, whose links must then have been slower than stated.

The reads moved to threads, at five a second at most, and a crowd of robots now runs at niceness 10. In the
same run again (`underfold`, 12 s, 15 s of settling) the answers were asked for 16 s after the settling began,
where it had been 26 s, and the loop was found late 3 times in place of more than 35. The load from other work
differed between the runs (90 and 156 at their starts), so take the direction and not the sizes.

## A replay is not always a repeat

The probe for promise 2 first delivered old datagrams whatever the links' state. The fault search in virtual time
showed that this can rightly change a belief: a datagram that was lost, delivered across a split that never
healed, is news. The probe now replays only from live robots to their present neighbours. `driftmap fault replay`
still ignores the links.

## The watch's own load, with sums

A snapshot is a solve, so with 100 robots on 8 cores the order of asking is part of the figure. Two changes lowered that part.
Neither credits an answer before it has arrived.

| change | `underfold`, 400 robots, 420 s, seed 401 |
| --- | --- |
| A robot that has answered once is not asked again while others wait for their turn | 1.0 snapshots a robot while settling, from 1.4 |
| No more robots are asked at once than there are cores | a snapshot takes 330 ms of CPU, from 400, and the run 17.8 s, from 23.5 |

The second pair of runs also differ by a commit to the solver, and by about 2 s in when the radio fell quiet. A client that asks
all 400 at once will see the larger figure.

## A short run and a wiped robot

A test failed once, with one robot's final answer missing. Its run had `--settle 1` at twice real speed, and that robot restarted on an empty disk as the shift ended.
So it was asked half a second later, and could still be answering 503 while it fetched the map. The run then saved nothing for it, and called promise 4 broken after 1 of its 30 s.
With twelve such runs at a time on three cores, 2 of 41 failed so. The last look now asks again after that one refusal, until the promise's 30 s are over, and none of 78 failed with sixteen at a time.
A longer `--settle` in the test would have left users with the false alarm.
