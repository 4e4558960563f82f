# Trees, tables and naps

**Problem.** The radio had three misses at 400 robots. The exchange cost about 9 ms per robot-second even in a tight
loop, a record's delay in mid-shift was 9 to 10 s at the 99th percentile, and a robot sent 86 datagrams a second while
the fleet settled, when 400 robots share 32 cores. A profile was flat, but a count was not: each of 40 records a second
was noted for, offered to and heard from 13 neighbours, in Python. The work went with records times links.

Figures are from `benchmarks.exchange settle`: 400 robots in virtual time, 150 bytes a flush, seed 1 unless said, one
run each. Its CPU times are from a busy shared machine and vary by a third; the counts are exact.

## What replaced it

`exchange-flooding.md` rejected pushing, because pushing to every neighbour tripled the bytes. `exchange-ticks.md`
followed a stream from whoever supplied it last, but only while measuring, and only after a first pull. What both missed
is that every robot already knows the best route to every owner, for letters. Following each owner from that neighbour
gives a tree of shortest paths with no negotiation, in place before the first record (`dc76439`). Offers remain as the
safety net, but as one kernel's pass over a table, every few seconds. A run no longer depends on its datagram, so a relay
sends on the bytes that it got.

| | before | now |
| --- | --- | --- |
| CPU in the tight loop, steady, ms per robot-second | 9.7 | 5.5 |
| and while settling, ms per robot | 289 | 94 |
| datagrams sent per robot while settling | 894 | 340 |
| a record's delay, median and 99th percentile, s | 3.2, 9.9 | 2.2, 6.9 |
| the last flush everywhere, s (floor) | 10.4 (5.9) | 8.5 (5.6) |
| conversations done, s | 7.5 | 7.2 |
| the busiest link, steady | 56% | 43% |
| record bytes that arrive twice, steady and settling | 1.5%, 4.8% | 2.5%, 11.5% |

It cost about 1,100 lines and three small kernels.

## Naps by role

Trees alone left the delay where it was (3.0 and 9.5 s): a tick of 0.25 s at each of 30 hops. Halving every robot's tick
would double the wake-ups, which cost more than the work. But only the robots inside the trees add to anyone's delay.
So those nap 0.125 s and the rest 0.5 s, and ties between feeders go to a robot that already naps briefly (`70bd40b`).
That gave 2.3 and 7.3 s at 5.8 wake-ups a second.

I expected a fifth of the robots to be relays. It is 43 to 50%, probably because the trees for the two directions of a
tunnel pick different robots. One backbone for both would need feeders that are not strictly nearer, and so could loop.
It was not built.

**The gain in real processes is smaller than in the loop.** With 40 robots carrying the full fleet's records, the event
loop first got no cheaper (12.2 ms a second against 11.6): the group is a few hops across, and the short naps bought
nothing. With 0.25 s for relays in such a group (`852882b`) it is 10.5 against 12.5. The aim was 6 with the relay process,
and it is missed. A sampled profile gives a fifth to waking up, a fifth to posts, a sixth to records, and the rest to
datagrams, with nothing above 6% but the wake-up itself.

The relay process ticked every 4 ms, with up to 16 system calls a tick. Longer ticks would blur the gaps by which robots
measure a link, so envelopes now carry each datagram's true time, and the tick is 12 ms: 2.6 to 1.4 ms per robot-second.

## How long to wait for a feeder

A tree uses one link where a robot may have 13. Asking another neighbour sooner spreads the load, and makes copies.
Each pair is from one state at the stop, the first with four letters a conversation and the second with two.

| wait, s | last flush everywhere, s | bytes twice |
| --- | --- | --- |
| 1.5, against 0.5 | 11.0, against 9.2 | 5%, against 12% |
| 0.25, against 0.5 | 8.7, against 9.3 | 19%, against 12% |

It is 0.3 s. The copies travel mostly on links that have room.

One kind did not. A robot returning over a single link got 225 kB for the 182 kB that it lacked (seed 2): it asked for
what its feeder had already queued. A feeder now ignores such an ask, and that case went from 22.3 to 17.7 s
(floors 14.6 and 14.2 s).

## Letters

Preferring relays put letters on the links that carry the records, and the busiest link went from 58 to 75%. Choosing
among equal next hops by recent load got 63%. The rest was one thinly manned tunnel, the short cut for a fifth of all
letters, where no robot had a choice. Only a cost that everyone knows can help, so a link crowded by letters is listed as
dearer (`bf6bf13`): 66 to 45%. I expected the detours to cost time. Conversations finished sooner (7.2 s against 8.5).

| Tried while settling | last flush, s | conversations, s | |
| --- | --- | --- | --- |
| as it was | 9.3 | 8.1 | |
| no short datagram of letters ahead of records | 9.0 | 8.1 | so that trick is gone |
| letters leave records 100 bytes, not a third | 9.3 | 7.7 | now a sixth |
| other robots nap 0.05 s, not 0.125 | 9.2 | 8.1 | a quarter more wake-ups; no |
| relays nap 0.05 s, not 0.025 (seed 2, against 7.1) | the same | 7.7 | a quarter fewer wake-ups; a close call |

The aim was 4 s. A hop over a full link costs about 0.1 s, waiting for the datagram ahead, and the longest conversation
has some 70 hops.

## Lists of links

Lists were half of all runs: 20 a second. Most told of a link between robots two hops apart, which changes few routes. Such
changes now wait, and the rate fell to 12 a second. At five times the load, lists came at 0.11 per robot-second, which 2,000
robots would turn into half of every link, at the highest rank. So the least gap now grows with the group, to keep the
fleet under 100 lists a second.
