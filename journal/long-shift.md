# What grows with the shift

**Problem.** CPU, memory and restart time at hour 8 should be within 1.5 times those at minute 15. The new core had never run
for more than 15 minutes.

**Method.** 400 robots for 8 hours cost 150 core-hours, so the two kinds of growth were measured apart, on 4 cores of a busy machine.
A robot's *own* history: 5 to 8 real processes in `underfold` for 8 hours, at 30 times real speed. The *fleet's* history:
124 sums with made-up accounts of 400 robots, at the rates counted on a real disk. At hour 8 these are 420,000 rows: 105,000 ranges,
as many needs, 151,000 rejected seqs, 24,000 copies and 33,000 ticks. The tables stay at 3 MB. Every figure is one run.

## Changes

| change | at hour 8, before | after |
| --- | --- | --- |
| A repeated survey rides in the next term | 1,858 survey records for 8 robots; about 23,000 for 400, at 2 to 3 kB of memory each | 5 for 6 robots |
| A snapshot's segments go to the scratch file | 9 MB | 1 MB; a snapshot takes 15 ms longer |
| So do the closures' ends | 6.3 MB | 0.5 MB; a start takes 35 ms longer |
| The log is verified after the start, 2,048 entries a step | 0.27 s of a start, under the profiler | one step's 15 ms |
| Withdrawn records are not kept | 17,600 after an overloaded shift, and 3 MB | none |
| All sums are taken at once at a start | 0.7 s beyond decoding them | 0.14 s |
| Sums are thinned when next used | a start decoded them twice, 0.47 s each time | once |
| What the sums cover is one set, and forces are checked only after a setback | estimated at 10 ms a second with 400 peers | not measured at that size |
| Old segments are renewed 256 blocks at a time | a restarted robot was 8 to 12 s behind, and gave its first map after 2.4 s | 1.2 s, with the changes above |

## A repeated survey

| option | why not |
| --- | --- |
| List the copy as rejected, as other repeats are | True and simplest. But nearly every survey of a clean shift would be listed as rejected. |
| Cover it as included, and say no more | The evidence is false wherever the survey is rejected, or its record has not arrived. |
| **Cover it, with a checksum of the survey** | Chosen. A copy is then included, rejected or absent as its survey is. |

The first version let an owner flood a copy again only once it had caught up. The fault search found a robot that had lost its
archive, was alone, and left out its own survey.

## Where it stands

| 5 robots, one of them wiped at hour 3 | minute 15 | hour 8 |
| --- | --- | --- |
| CPU, ms a robot-second | 16.3 | 18.1 |
| memory, MB | 32 | 65 |
| restart, s | 0.15 | 0.40 |
| until the first map, s | 0.38 | 1.19 |

| 400 robots' sums | minute 15 | hour 8 |
| --- | --- | --- |
| one increment, ms | 0.04 | 0.05 |
| all of them at a start, ms | 165 | 610 |
| memory, MB | 5 | 18 |
| one difference for a neighbour, ms | 1.1 | 2.3 |
| whole, for an empty robot, kB | 183 | 1,046 |

So CPU meets the goal, and memory and restart time don't. A robot of 400 starts in about 0.5 s at minute 15, with 60 MB. By these
figures it needs 1.2 s and 100 MB at hour 8, before any growth of raw records. Rounding does not add up: the worst of these
robots was 0.85 mm and 0.20 mrad from the batch solution. Its 28,800 poses add about 140 ms to a snapshot.

What is left is read whole at every start: the accounts, and 15 MB of notes. To be flat, a start would have to read only what the
sums cover, which is a few ranges a robot, and leave the rest on disk until it is asked for. That is not built.

**Raw path in a clean mine** is the largest risk. One raw piece promotes every later closure onto it. Under lag, a joint of a few
dozen measurements was sometimes taken to clash with its sum, because its layout, which it does not determine, disagreed. That
happened 5 times in 40 robot-hours and left 270 records, which would be 20,000 for 400 robots.

## Wrong guesses

- The first run's CPU was flat from hour 1 to hour 8. Its cores were full, so it could not have been anything else.
- Custodians' kept terms were a suspect. They are 0.6 to 1.6 MB, and stay in memory.
- We took the raw pieces for failed screenings, and then for boundaries with an unmet need. Neither 1,147 pieces screened again nor
  5 robot-hours in virtual time showed one. Logging in real processes found the clash in three minutes.

## The measuring itself was wrong

- Restart times were off by up to a second, since psutil counts from a boot time in whole seconds.
- Acknowledgements were thinned to one in 16 s. That gave a median staleness of 3 s where peers' ages were over 10, and after a
  wipe the audit called true ages false.

## A wiped robot

It has the map within a second in a small mine. It then needs a minute to take its 2 million measurements again, and about four
to agree its 24,000 closure ends, during which its old poses were up to 1.5 mrad off.

## `underfold` for 8 hours is another mine

It splits by itself for an hour at a time. In seeds 1 to 6 the largest group's hourly median is 207 to 394 robots, and up to 16,000
closures wait. A closure's letters go 1.4 hops at minute 15, and 3.2 at hour 8.

## 400 robots, stopped in the seventh hour

At 7852148, seed 502, on 40 machines of 8 cores at 12 times real speed, with a query a second. A robot so had 67 ms of a core for
each of its seconds. A first try on 25 machines, with 42 ms, was overloaded after 25 minutes of the shift.

| from hour | CPU, ms a robot-second | memory p50, MB | local map p50, ms | peer ages p50, p99, s | one robot's sums, raw records |
| --- | --- | --- | --- | --- | --- |
| 0 | 23 | 52 | 279 | 17, 31 | 122, 960 |
| 1 | 31 | 80 | 479 | 24, 47 | 145, 1,900 |
| 2.5 | 36 | 105 | 614 | 27, 43 | 169, 3,300 |
| 3.5 | 39 | 122 | 803 | 42, 109 | 184, 5,100 |
| 5 | 46 | 157 | 1,514 | 69, 253 | |
| 6.5 | 55 | 228 | 6,506 | 270, 868 | 1,443, 19,800 |

Ages were not flat, so it was no fair shift, and we stopped it unaudited. Nothing crashed on the machine that we watched.

- **Growth is far above the estimate from five robots.** Memory rose by 20 MB an hour before any overload. Raw records are one cause: this
  commit still had the false clash. The rest is not traced, and the one archive that we copied was lost.
- **Overload still feeds itself.** Once the cores were full, terms timed out and were flooded. Their owners then opened new sums, as the
  [rule for a custodian that takes nothing](the-last-increment.md#a-custodian-that-takes-nothing) has them do. That rule only
  swapped one runaway for another. A cure must make a lagging fleet say less, for instance in longer pieces.
- Next: run three hours with the clash fixed, on twice the cores for each robot-second, and take a heap profile at each hour.
