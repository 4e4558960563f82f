# Measuring the settle time from outside

**The problem.** The settle time is the first moment from which every robot's answer is right. Only answers can
show it, and at 400 robots a round of snapshots is seconds of the whole machine. A watcher that asks too often
measures itself.

## What is asked, and when

A status is cheap and has a `belief_version`. A snapshot is fetched only when that has changed, and is written to
disk unread; the audit judges it after the robots have stopped. I had meant to keep compact arrays, but that
parses every answer during the very seconds being measured.

| robots | fetched |
| --- | --- |
| up to 48, or a dozen of a larger fleet | as soon as they say "settled"; while changing, for at most a tenth of the time |
| the rest | after 0.3 s at rest if they say "settled", else 2.4 s; twice as long after each fetch that proved early |

On the demo, 30 s of settling and 40 s of shift took 127 answers with the clustered engine, and 633 with the loopy
one, whose beliefs never rest.

The figure is when the right answer *arrived*. Crediting the moment at which its version was first seen would
take the queueing out of it, but engines solve lazily, so the solve itself would go uncounted. The figure errs
high instead.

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
