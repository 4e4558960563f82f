# Where the settle time goes

**The problem.** With the records halved and a solve three times cheaper, 400 connected robots on 32 cores still took
12 to 24 s, and two halves did not settle in a minute. I logged every robot's events and each thread's CPU through the
settling. All figures are single runs, and the halves shared the machine with other work.

## A connected fleet

For an 80 s shift:

| seconds after the stop | what is happening | limited by |
| --- | --- | --- |
| 0 to 2 | robots notice that the posts have stopped | the feed's gap of 1 s |
| 2 to 7.7 | the last pieces and pulls cross 32 hops | the tightest link |
| 7.7 to 12 | 400 solves and snapshots | cores |

| change | settled, s | event loop, ms/s in the first 8 s | kept |
| --- | --- | --- | --- |
| none | 12.0 | 25 to 28 | |
| naps twice as long in a group of 100 or more | 12.1 | 19 to 23 | yes: the same time for less CPU |
| that, and a solve at 3 to 6 s, while the cores have room (c9152bf) | 12.3 | 21 to 26 | no |

I expected the early solve to save 2 s, since most of a solve goes on what is new. The last solves did get shorter,
but the last record came 1.2 s later: an engine that is solving doesn't answer letters.

A 5-minute shift took 24 s, because its first answers were 14 mm off until a wave of revisions had gone round. Pieces
are now linearised at a better guess ([piece-shape.md](piece-shape.md)), and a robot that had to revise reviews three
times as often. I did not measure that second change by itself.

## Two halves

The summaries' bytes need about 12 s of a link. The first run with them had not finished at 60 s, and the links were
not the reason.

| where the cores went | share | what was done |
| --- | --- | --- |
| event loops | half | the backlog of owners whose summary is coming now waits, and naps are longer |
| snapshots that the fleet took of robots known to lack most of the evidence | 45% of the engines | such a robot is asked every 20 s |
| the solve before each digest, and again before each new head | 38% of the engines | a head needs no solve, and a digest reuses any belief that holds its path |

After the first two changes the robots that I watched had nearly all the evidence at about 50 s. Holding back the
backlog hardly lowered the event loops' share, which I had been sure of: their cost goes with wake-ups, not with bytes.
An engine gets about 30 ms of each second then, and its part in catching up is a chain of solves that needs over a
second. A digest made with no solve at all, from the last belief and the owner's own pieces, is the next thing to try.
