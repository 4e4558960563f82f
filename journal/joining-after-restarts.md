# A restart leaves no sum and no term behind

**The problem.** A rehearsal of `by-the-hour` grew its raw records 5.5 times. So the case was run small, in virtual time, and each live record was counted by why it was still there.

| 6 robots, 3,200 s, 32 restarts, a death at 900 s; seed 1 | 400 s | 800 s | 1,200 s | 1,600 s |
| --- | --- | --- | --- | --- |
| priors, surveys and their pins | 15 | 15 | 15 | 15 |
| pieces whose term is flooded | 1 | 2 | 5 | 8 |
| flooded joints and closures | 4 | 38 | 50 | 78 |
| closures with no common tags, and their pins | 0 | 0 | 9 | 21 |
| **all raw records; sums** | 20; 15 | 55; 28 | 79; 35 | 122; 53 |
| the same with this entry's changes | 15; 8 | 15; 3 | 24; 4 | 36; 2 |

Nearly all of it was terms, and it spread. A term is bound for one sum for good. If that sum's custodian restarts, the term is flooded until a later life has copied the sum. Meanwhile no sum can take
the joints beside it, or any closure on its path. Each such piece had cost ten records by 1,600 s, and the sums that were opened instead had a separator sum for each pair.

| what had no way on | why | now |
| --- | --- | --- |
| an earlier life's sum | a life copied it only after meeting every robot, which after a death is never | once most of the fleet has vouched for the disk |
| the same, for minutes | one sum was joined a minute, smallest first, so a place waited behind all its separators | only open places take turns |
| a term for a sum that an earlier life was to open | nobody else may open it: 16 of the 79 | it gets another sum |
| what a life sealed because it started out of range | a small backlog stayed flooded, with a raw step after it | the doubt ends when the disk is vouched for |
| a sealed sum | it was never joined, so each retired piece left a sum and its separators | see below |
| a sum with only a rejected closure, or only joints | hosts were found by shared landmarks, and it has none | any place, or one that it needs |

They were built and measured together. Each but the second and the last has a test of its own.

## Who vouches for a disk

A start already trusted its disk if most robots were in reach and none knew better. The same now holds over all that a life has met so far. It asks only after it has issued its backlog, so that is sealed as before.

| option | why not |
| --- | --- |
| most of the robots that the disk knew | A backup from before any meeting knows only itself, and is its own majority |
| the old test of forgetting, which compares earlier lives' marks with the newest term | An old disk that has driven on alone has overtaken those marks. They are now compared with what the notes recalled at the start |
| more than half of its peers, as at a start | Two of three robots are then no majority |
| let only the life that doubted end its doubt | Built first. On a machine with far too few cores, 40 robots' lives ended before they were vouched for, and left 443 sealed terms flooded. A note now keeps what each such life recalled |

If the majority is wrong, a copy overlaps a longer version of its sum. [Receipts](receipts.md) then part the two, and a test shows that nothing is lost, with two of four robots dead.

## When a seal can go

Retired path is sealed for robots that hold its raw records, and might get the sum before its conditionals. So the owner waits until each robot has been in reach for 30 s after the sum was made.
It doesn't wait for one that has been neither in reach nor heard of since before that path was driven. A courier that took the records to such a robot would also have brought back its word.
My first version noted silence once a round. A robot that died 20 s before a restart then held that restart's seal for good.

A parked robot said nothing, so a courier could give it the records unnoticed. If a later contact ended between the joined sum and its conditionals, it lost up to five closures and a step, on two seeds of three.
Now a robot that has been silent for 30 s repeats its name when raw path reaches it (`peers/presence.py`). Doing so only for owners out of reach failed the test, since a courier's routes outlast its links.
Waiting for every silent robot would have kept seals for good after one death. The word still has to get back to the owner, which it does not if the contact ends just after the records.

That test also found a loss with the seal in place. The sealed sum had all of a raw piece but its first step. The belief took it, since the joints and closures that needed it outnumbered that step, and gave them all up again
when the step's new record came. Boundaries that need a sum no longer count against its waiting.

These changes, the [stored marks](writers-and-breaks.md) and the [withheld pulls](dragged-closures.md) leave a shift without faults as it was. Twelve robots of `underfold` sent 1,064, 865 and 744 kB in 120 s, with 32, 36 and 59 raw records,
before and after. That was measured before the change for boundaries, and the cores were too busy to compare CPU.

## Wrong guesses

- I expected a dead robot's raw path to lead. It had none: on known ground, one piece went raw in about ten robot-hours, and retired 15 s later.
- From the small runs I concluded that misread tags leave next to nothing. The first run of 20 robots showed [what they do leave](needless-records.md#misreadings-that-passed-for-a-twin).
- My first runs were flat, because a scripted restart does nothing to a running robot in virtual time.

## What a death still leaves

The terms that were on their way to the dead robot's sums stay flooded, with their joints and the closures on them. Nobody can tell a death from a partition in which the custodian has added them.
Sending them elsewhere after some silence would make a plain partition overlap two sums, and one would be out of every belief until the receipts came.

Its own raw path and promoted closures stay too. A holder could make their terms, but only the owner can withdraw a record or state a pin's conditional, and real path has about four closures a piece.
Both are bounded by what was under way at the death.

Closures to its path come all shift, and wait: about 100 a robot in `by-the-hour`, by estimate. Each kept a rotation for every pose of its window, and each start fitted that window again.
Now one pose in eight is kept, and a start fits nothing until the peer is in reach. With 944 waiting, a start's first step still took 897 ms to read their path, and
listing the gaps that they leave in the robot's ranges was a sixth of its CPU. That step now takes 62 ms, and the list is kept. The start itself still reads each from the log, at 0.1 ms.

## Under faults

The search's shifts end before any of this happens. So 38 random schedules of 400 s were run, with restarts, power losses and partitions, and in half of them possibly an old disk, lost notes or a lost archive.
No robot's evidence shrank between two looks, and each ended with all measurements, within 1 cm and 1 mrad. 80 schedules of `--aim second-lives` passed too.

## Where it stands

Fresh seeds in virtual time, with [the records that misreadings and false closures left](needless-records.md) mended too, but for the last change there. Each has 32 restarts, a death and a split at the end.

| robots, seconds | raw records after each eighth | last over first | sums, first and last | CPU, ms a robot-second | settled, s | worst, mm |
| --- | --- | --- | --- | --- | --- | --- |
| 12, 4,800 | 46, 54, 56, 56, 58, 59, 58, 58 | 1.26 | 10, 9 | 17, 26 | 7.0 | 1.4 |
| 8, 8,000 | 44, 47, 49, 49, 51, 51, 53, 55 | 1.25 | 7, 9 | 21, 31 | 4.5 | 0.3 |
| 5, 14,400 | 33, 62, 62, 62, 62, 62, 62, 62 | 1.88 | 1, 1 | 19, 36 | 3.5 | 0.6 |

The last eighth ends before the split. The goal is 1.2, so all three miss it. CPU was taken on a machine whose load varied, but a profile of the third run shows a real cause. After a restart, an old block that gets a new force
is fitted again, with the eight spans of its calibration. That was 15% of the time, where every robot but one restarts, and has [since been mended](slow-custodians.md#a-restarted-robot-fell-behind-by-itself). A fifth of that fleet is dead, too, so its waiting closures weigh eight times what they would among 40.

The case itself, with 40 robots for 8 hours, has not been run. Two runs of 2 hours had too few cores, and fell minutes behind. The first ended with 949 sums, for [a reason that I guessed wrongly](slow-custodians.md).

## What still grows: closures beside a prior

Closures come all shift to each robot's first 90 poses, and their number goes with the logarithm of the time. Each stays raw, with up to two pins. I printed why, hoping for a rule that was too careful.
The prior may drag such a pose by 0.47 of the closure's sigma, the pose's own variance is 0.22 of the closure's, and up to eight closures lay together. A frozen force would be wrong there, and no pass changes that.
It would take a prior that is part of its piece, and so sums with rows in the mine's frame. That was not built, and neither was folding surveys, which don't grow.

**Tests.** `tests/engines/clustered/fleet/test_restarts_leave_nothing.py` and `test_unsealing.py`.
`benchmarks/raw_records.py --mines by-the-hour --every 400` runs the small copy.
