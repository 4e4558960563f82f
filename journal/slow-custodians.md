# A custodian that is short of cores still joins its sums

**The problem.** When 40 robots of `by-the-hour` fell behind, sums and raw records piled up, and each solve got dearer. One such run ended with 949 sums.

**Method.** Real processes at 20 times real speed, pinned to fewer cores than the 28 that they need. Each engine counted its steps by state, and one robot counted what it held by kind.
The shifts were short but had all 32 restarts, so those came 4 to 18 times as often as in 8 hours. Old and new ran alternately, once for each row.

## The guess was wrong

Joining waits until the robot is in sync, and we had blamed that. But the exchange has its own thread and a better niceness: on 16 and 20 cores only 1 to 21% of steps were out of sync.
Without that condition, the fleet on 20 cores ended with 107 sums for 98. So it stays.

What had changed was the number of steps: one in 8 to 20 s, where a healthy robot takes one or two a second. Half of them took the late feed for a pause, in which nothing is joined. In the rest:

| cause | now |
| --- | --- |
| A sum takes one increment a step, and terms came first. A slow custodian has terms in every step, so its places were never free | Joins come first, and the terms wait one step |
| One join was made a step | All that don't share a sum are made at once, and one increment takes in any number of separator sums |
| A round went from the smallest sum up, and ended at the first open place that moved. An earlier life's larger places waited for another round, and their terms stayed flooded | One open place has its turn, and all the rest go on until none moves |

These three were measured together. Four robots in virtual time, with a step every 12 s, held 49 sums five minutes after their last restart. They now hold four at most.

Two options were not built. A pause that adapts to slow steps would also see the real stop later, by as much as a step takes. Copying an earlier life's sums as soon as the disk is vouched for
would save a minute of flooded terms, but leaves an absent robot less time to show that the disk is old.

## A restarted robot fell behind by itself

Closures come to old path all shift. A block's response to a force is only in the scratch file, so a new life made the whole block again, with eight more fits for its calibration.
That was 4.5 of the 8.4 s by which a profile of 200 s grew between minutes 25 and 145, with four robots. It never pays off, since a long shift has more blocks than closures in an hour.
A new life now makes only the response, from one fit. The answers are the same.

## Memory

| walked objects of one robot | before | now |
| --- | --- | --- |
| the loads of the newest 2,000 closures, on each side | 2.7 MB from hour 2 | in the scratch file, by page of poses |
| which closures bore on each block of forces, at hour 2 | 0.39 MB | 0.20 MB: the lists are in the scratch file |
| the versions of sums that a dead custodian's terms were compared with | one for each increment; those terms took 2.1 MB at hour 6.5 | only today's versions |

## All together

| cores, speed, seconds | at | sums, old and new | raw records | a solve, ms | memory, MB |
| --- | --- | --- | --- | --- | --- |
| 20, 20, 1,600 | 600 s; the rest in the fourth eighth | 107, 59 | 361, **737** | 1,170, **4,224** | 60, 61 |
| 24, 20, 1,600 | 1,500 s; the last eighth | 112, 86 | 442, 329 | 1,187, 536 | 60, 54 |
| 32, 18, 7,280 | 7,200 s; the last eighth | 69, 44 | 146, 154 | 254, 221 | 65, 61 |

In the last pair, the new commit's second eighth had 113 raw records, 34 ms of CPU, 48 MB, a solve of 165 ms and a restart of 212 ms. Its last had 154, 37, 61, 221 and 321. **That is not flat.**

One more pair ran a whole hour at speed 15, with a death, four restarts and the split (seed 83220). Both held all five promises. The old settled in 10.1 s and the new in 6.1, and their last eighths had
340 and 150 raw records, and 64 and 58 MB. The new one had other changes to the engine too, and the host took more time from the old. Their audits took 36 and 41 s.

Before these changes, four robots ran the whole 8 hours on three cores that tests shared from hour 6. The feed fell 1,308 s behind, and they were first seen settled after 30.05 s, which breaks promise 4.
A snapshot then took 2 s, and the audit 213 s. That run was not repeated.

## What still grows

- **Terms on their way to a custodian that dies.** They stay flooded, with their joints and every later closure on them. With enough cores those were 3 pieces and 45 of 144 records at hour 2, which is all of the growth.
  In the first row above, the robot that died was far behind, and left 78 pieces and about 700 records. The old commit's left 2 there, and 9 to none in the second row. One run each can't tell whether larger sums make that likelier.
  A cure would flood a receipt for such a term, and address it again. That needs a rule for when a custodian is given up, and a long fault search, so it was not built.
- **Closures beside a prior** matter less than we thought: 0 to 6 records of that kind after minute 10 in six seeds, and none at hour 2 of the long one. The closures on any robot's first 70 poses grow only 1.5 to 1.7 times from minute 30 to hour 7.5.
- **Accounts,** by 0.65 MB an hour. A closure in a separator sum is a range there, two needs, and a gap in its place's ranges. A profile of a solve over 67,000 such rows shows no cost of them.
- **Closures that wait for the dead robot** take 1 MB at hour 2, and a start reads each from the log.
- **A start** reads 6 MB of closure ends and 2,880 blocks at hour 8.
- The process grew by 13 MB where its walked objects grew by about 5. The rest is not traced.

**Tests.** `test_engines_that_step_seldom_join_what_splits_and_restarts_have_left` and `test_closures_to_an_earlier_lifes_path_do_not_calibrate_it_again`.
