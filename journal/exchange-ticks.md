# Ticks and following: the radio's CPU

**Problem.** 400 real robots saturated 32 cores. Of a budget of 40 ms per robot-second, the event loop alone took
about 35, and the radio was most of that. A robot with 13 neighbours woke for its exchange a dozen times a second
or more, and sent 39 datagrams. Code that has slept runs several times slower (`robot-cpu.md`), so both counts matter.

`benchmarks/radio_load.py` runs 200 real robots on 16 cores with the full fleet's traffic and an engine that solves
nothing. The machine was shared. Each row is one run, seed 1; compare rows of like load.

| | load average | event loop, ms/s | relay and feeder | datagrams/s | a record's mean delay, s | last record, last letter, s |
| --- | --- | --- | --- | --- | --- | --- |
| before (`aef357f`) | 13 | 24.1 | 3.8 | 39 | 2.0 | 8.6, 6.4 |
| ticks of 0.25 s | 71 | 14.1 | 3.6 | 27 | 4.7 | 13.5, 13.5 |
| ticks and following (`fd72833`) | 25 | 14.9 | 3.7 | 23 | 2.9 | 8.2, 6.5 |
| and a post a second, fewer route searches, less SQL (`949f949`) | 19 | 10.8 | 2.7 | 23 | 2.9 | 9.2, 7.1 |
| before | 87 | 29.7 | 5.0 | 39 | 2.0 | 9.8, 8.7 |
| now (`ea1ed02`) | 84 | 12.8 | 3.3 | 24 | 3.0 | 9.8, 7.9 |

The aim was 12 ms for all three together. We reached 13.5 to 16.1.

## Ticks alone slow the settling

I assumed that delay during the shift was free, since settling runs at the quick tempo. But what is under way at the
stop must still cross the same single links. With ticks, offer, ask and answer each wait, and in virtual time (200
robots, seeds 1 to 4) a record's median delay went from 1.2 to 3.2 s, and settling took 0.3 to 3.0 s longer.

So a robot now *follows* each stream from the neighbour that last supplied it, which sends the growth unasked: one trip,
not three. The median delay fell to 1.5 to 1.7 s, and settling was 0.0 to 0.8 s longer than before. `exchange-flooding.md`
rejects pushing, and that stands for settling. This differs in that the receiver chooses, and chooses one neighbour a stream, so
there are few copies. It waits 2 s for its feeder before it takes another's offer: 1 s gave 3.8% of repeated bytes, and
2 s gave 2.0%, for the same median delay.

What it still costs, with 400 robots in virtual time, seeds 1 to 3, where the last records are published at the very
moment of the stop:

| | before | `949f949` |
| --- | --- | --- |
| datagrams per robot-second, steady | 46 to 47 | 27 to 28 |
| records settled, s | 15.7, 31.4, 28.9 | 15.9, 31.9, 30.5 |
| their floor, s | 11.5, 24.5, 21.8 | 11.9, 24.5, 22.5 |
| letters finished, s | 9.8, 8.8, 8.2 | 11.4, 10.2, 10.0 |

Letters have no such short cut, and twice as many are under way at the stop. On links that lose 30%, feeders are often
late: one robot of six got 43% of its bytes twice, against 15% before.

## Few feeders: lost

A robot's streams are spread over most of its neighbours, each of which costs a datagram a tick. I moved a stream to any
neighbour that had it as soon as its feeder did and already fed more (100 robots, seeds 2 and 3; not committed).

| | datagrams/s | median delay, s | settled, s |
| --- | --- | --- | --- |
| **no moving** | 31, 30 | 1.1, 0.9 | 13.1, 12.8 |
| move to a larger feeder | 28, 27 | 1.6, 1.4 | 14.0, 12.9 |
| the same, with ticks of 0.33 s | 25, 24 | 2.1, 1.6 | 13.6, 13.3 |
| move to any | 35, 34 | 1.5, 1.3 | 14.0, 13.9 |

Datagrams with records fell by a third, but letters and offers had been riding in them, and now went alone.

A sparse overlay of sessions was not built. It would carry the letters on fewer links, and opening the rest at the stop
would cost each some 8 kB of names and offers, by estimate, at the worst moment.

## News goes where it is taken up

The gap between offers to a neighbour now shrinks with the share of them that it asks for. I meant this for the shift,
where it did little, but it speeds up settling. 200 robots that have stopped measuring, seeds 1 and 2:

| gap per neighbour, at no uptake | one record each, s | at 40 records a second: datagrams/s | and the delay's 99th percentile, s |
| --- | --- | --- | --- |
| 0.015 s whatever the uptake (before) | 3.4, 3.3 | 98 | 1.7, 1.6 |
| 0.015 s | 2.6, 3.0 | 198 | 0.7 |
| 0.04 s | 2.7, 3.1 | 147 | 0.9, 0.8 |
| **0.1 s** | 2.9, 2.9 | 107 | 1.2, 1.1 |

Settling costs as much CPU as it did: 363 ms a robot in the 14 s around the stop, against 383.

## A backlog needs short ticks

A link queues 8 datagrams, so one tick can't hand it more. 300 kB over four hops of 1,000 kbps between measuring robots
took 7.0 and 5.0 s before, and 10.5 and 13.5 s with a look for backlog once a second. Going to ticks of 0.05 s as soon as
anything is left unsent gave 7.5 s. At 100 kbps it takes 32 s, against 30.

## Stripes

One owner's 300 kB took 27 s to reach four or eight neighbours, all linked, because all wanted the same next cells. Cut
into 16 streams it takes 12.7 to 13.0 s and 9.7 to 10.1 s (5% loss, three seeds). The floor for four is 6 s: neighbours
choose stripes at random, and often the same ones. A striped burst arrives out of order, which the overlap rule allows.

## Not done

A run of records has about 15 bytes of framing. Flat arrays might save 5 of them, some 2 kB on a link at the stop, or
0.2 s. That was not worth a new format.
