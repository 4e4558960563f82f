# A leaner exchange, and catching up

**Problem.** With 400 real robots, one sent 262 kB in the 25 s after the stop, though the fleet published 113. Twenty
fragments had not settled after 60 s, and a robot had sent 584 kB of differences for sums that are 407 kB whole.

Figures are from `python -m benchmarks.exchange --robots 160`: virtual time, the full fleet's traffic (33 increments of 50 B
and 14 records of 100 B a second), one run each. Times vary by about a second between like runs. CPU is from a busy
machine and varies by a third, so datagrams stand in for it. The *oracle* sends only the bodies that must cross the tightest
cut, composed, at 11.4 kB/s. Some changes to the load were made on the way, so compare within a row.

## Connected

Seed 1. The engines' last word comes 4 s after the stop.

| Change | mid-shift, B/s a robot | all held, s | |
| --- | --- | --- | --- |
| before | 7,080 | 9.2 | 24% of the sums' bytes came twice after the stop |
| heads of 7 B, not 19; increments joined in a queue; no offer of what is queued | 6,610 | 7.9 | 14% |
| an increment is passed on only in its turn; asks that a stall drops are answered | 6,550 | 7.1 | |
| only what no tree passes on is offered at once | 6,180 | 6.6 | offers after the stop: 1.9 to 1.1 kB/s |
| routine offers every 6 s, not 2 (1.5 s, not 0.4, after the stop) | 6,030 | 7.5 | 7% twice; 58 datagrams a second became 48. We took 5 and 1 s |
| heads of runs 2 B shorter, and of records 1 | | | 11% off those heads, 0.5% off the busiest link |

Rare offers are safe because a feeder offers an owner's sums when a neighbour begins to follow that owner, which is when
trees lose things.

With 400 robots the last one usually has a single link and has been cut off for a while. On seed 2 it needed 15.6 s, and the
oracle 9.4. Its link was full from second 2: 127 kB of bodies, 20 of records' heads, 7 of lists of links, 6 to open the session,
3 of increments' heads, and 17 of headers and loss. Nothing large is left there but the 2 s in which the stop is noticed.

## Boundaries

A real robot's disk showed a sum sent whole, 5 kB, to a robot that lacked 11 versions. An ask named only round versions,
so from 523 it named 522, 520 and 512, and a neighbour that had jumped from 509 to 530 had none of them. The answer then
replaced the asker's boundaries too, so the fault spread. An ask now names every boundary.

After a heal the sums go on changing, as closures are decided. Two robots that were answered at different moments then
share no new boundary, and the whole difference went again. Now a long difference stops at a version from just before the heal.

| 10 fragments, 20,000 closures | sums a robot received, kB | on the busiest link, kB | all held, s |
| --- | --- | --- | --- |
| one difference to the newest version | 299 | 214 | 35.6 |
| to a version from before, then each increment | 242 | 286 | 45.2 |
| then each, or one difference if over seven | 228 | 236 | 38.9 |
| then each, or one difference if over three | 228 | 230 | 36.9 |
| **the same, but in one piece over a bridge** | 227 | 204 | 35.0 |

The oracle needs 24.3 s. A robot with one supplier never fetched twice, so there the split only cost. With 400 robots in 20
fragments (seed 6, oracle 26 s), the first and fourth rows gave 384 and 262 kB, 30 and 21 s for the median robot, and 36.7 and
39.3 s for the last. The last row gives 268 kB, 18 s and 37.0 s.
Halves of 160 take 23.9 s, and the oracle 17.0.

## What goes first

A closure waits for the sum that has its peer's pose, and its increment must then cross the mine.

| 10 fragments | closures done, s | all held, s | B/s sent |
| --- | --- | --- | --- |
| fresh increments, records, then differences in any order | 34.0 | 34.7 | 19,600 |
| differences first, far increments last | 19.0 | 34.3 | 22,500 |
| **only near sums first; far increments last** | 21.4 | 35.1 | 20,700 |

The last robot is bound by bytes either way, but the median one finished at 14 s instead of 32. Later runs of the same
order gave 21 to 28 s for the closures.

## Bad links

| Fault | Cause | Cure |
| --- | --- | --- |
| a robot on one link that is down every other second was 120 s stale | each stall dropped its asks, which went to the back of the queue, and ended its following | asks and following stay. With 2.4 kB/s, the 99th percentile went from 47 s to 10 in the worst phase, and a backlog of 40 s clears |
| letters vanished for 30 s after a pause | an answer that had waited in the socket counted as a round trip of 8 s | a sample is at most twice the patience |
| where 30% of datagrams are overtaken, many went twice | a gap was a loss | gaps wait, on a link where most have closed |
| large terms, sent again and again, starved the records that they needed | letters always went first | repeats go first in one datagram of five |

## What did not pay

- **Joining whenever two increments meet.** Once bodies were coded against the last version, joining two saved 10% and
  decoded the whole sum: 4% of a real robot's CPU. It now needs three, in a queue of over 6 kB.
- **Coding fresh increments against the receiver's version in the exchange** would have done that 33 times a second. The engine does it end to end.
- **Fewer datagrams.** Longer naps for leaves and lazier acknowledgements saved a tenth of them and cost about 0.3 s. No offers over
  spare links saved another tenth, and slowed the median robot; those offers now wait 1 s, not 0.3. **The aim of a third of the CPU
  is missed:** a robot sends 18 datagrams a second in mid-shift (22 before), and 40 to 50 in a heal as before, and the profile is flat.
- **On a shared channel,** a longer slack, rarer offers, keepalives or beacons, shorter naps and datagrams of 500 B each moved a
  replay by no more than its noise of 4 s, or made it worse. With these changes and smaller increments, 40 robots of `shift`
  with the engine call themselves settled after 27, 26 and 21 s (seeds 741, 2 and 9; virtual time, not audited).

When steps are slow, the engine is now given the radio's news at up to 1 s, not 0.2. That acts only on real processes that are
short of cores, and its gain has not been measured by itself.
