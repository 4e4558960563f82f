# What a solve costs, and what is left

**Problem.** After the stop, all 400 robots solve at once. That step took 522 ms a robot and the answers 79 more, which is 7.5 s of 32 cores. One pass of each kernel would take about 32 ms.

**Method.** Real robots' disks were given their last increments again, and tapes of all that real engines had been given were played on one core. A timer sampled the stack every 0.3 ms, by line.
The machine was shared, and one run of the same code differed from the next by half. So the old and the new code ran at once on one core, which also leaves the caches as cold as in a fleet.
Every saved disk gave the same map and poses as before, to 10⁻⁹ m, and the same variances to 10⁻⁹ of each.

## What each change gains

These are the sampled parts, in ms, before and after. The first three overlap, and those with "about" are estimates. *Overloaded* is the disk of a fleet that had fallen behind, with 3,930 sums and 8,300 claims, where minute 15 has 132 and 1,770.

| change | minute 15 | overloaded, or late |
| --- | --- | --- |
| The calibration from half solves. Each unknown took a whole solve, and a matrix of all slots was copied five times. But the information needs only L⁻¹ Jᵀ f, and a robot's own unknowns touch only a few paths of the elimination tree | 104 to 34 | 156 to 86 |
| One calibration for each solution. Listing a conflict copied the selection, which lost it | none | 126 to 0 |
| The errors that owners state, once for each problem | not timed | 82 to 25 |
| The linear model's optimum once for each solution, by a kernel for one vector. Five tests each solved for it | about 25 | not timed |
| Choosing the evidence: each item keeps what it brings and names, and three passes look only at the owners that they concern | 37 to 24 | 321 to 176 |
| One choice at rest. A step chose to see whether it should solve, and the solve chose again | 23 | 176 |
| A problem's ends once, and not four times; which claims are steps, once; surveys' ranks | about 20 | about 50 |
| No samples of the map to compare with a calibration that moves nothing | 19, after a heal | 23 |
| The standby's copy without `copy.copy` | 2 | 69 to 34 |
| A quiet step at rest keeps the answers. Every step used to expire them | 50 to 90 a query | 650 |
| The calibrations of old stretches go on a shelf. A snapshot refits the segments that the map has bent, and each needed eight fits for its calibration | none | hour 4: a snapshot 2,170 to 550 |
| The evidence's ranges go to JSON as arrays | none | hour 6: 220 to 450, and 80 MB of empty pools |

| together, each pair at once on one core | be734d71 | after |
| --- | --- | --- |
| the four solves on two tapes of a stop, ms | 718, 588, 603, 447 | 583, 346, 411, 323 |
| minute 15: a solve, with the robot's unshared path and its peers' last words, median of 8 | 497 | 414 |
| hour 4: the same, median of 3 | 2,315 | 1,114 |
| page faults in a solve at minute 15; at hour 4 | 8,700; 32,700 | 4,600; 11,600 |

So the step that solves is about 29% cheaper, where 46% was the aim. No import or kernel was loaded after the start.

## What stands in the way

The profile is now flat. On a tape no line has over 3.5%, and no file over 7%.

| part of the step that solves | share |
| --- | --- |
| decoding the sums that have changed, merging their accounts, and laying them out | 17% |
| choosing; then accounts, ages and the standby | 8%; 8% |
| flat arrays, the backbone and the guess | 17% |
| ordering, three factorisations and six linearisations | 13% |
| the tests, rivals and conflicts | 14% |
| the calibration | 9% |
| the belief, the closures' review and the rest | 14% |

About 50 passes over the claims remain, each a millisecond from cold caches. Halving this takes fewer claims, or arrays that last from one solve to the next.

## Memory

A robot's memory had risen from 94 to 120 MB. The cover of a sensor that disagrees held a method of the answers that held it, so every old belief stayed until a full collection. 8338626f had already mended that, and 400 real robots at be734d71 had 91 MB, and 111 at most.
The budget test could not have seen it, since it counted only what a robot can reach. It now also counts the objects that a solve leaves in cycles: none, and 2,727 with that cycle put back on a real disk.
Nor did it see the numbers in arrays that kernels make, which are 11 of the 41 MB that an engine reaches at minute 15.

At hour 6 an engine still has 250 MB. The 3,905 flooded terms and the 594,000 gaps in its evidence, both of a fleet that had fallen behind, take about 55 and 43.

## Tried or considered, and left

- **A screen before the calibration.** A trial had one, in 129 lines, as a second way to the same answer. Half solves gain as much, and are the only way.
- **Huge pages for the heap.** The first solve had 276 faults for 9,963, and took no less time.
- **Folding raw claims onto their tags, in private.** A trial gained 39 ms of 290 at minute 15, 516 of 897 at hour 4, and 196 of 1,300 at hour 6. The disk of hour 4 is of an earlier release, which left 5,757 raw records; that of hour 6 has 3,307.
  The fold was 390 lines in 2D alone, hid a spoilt piece from the calibration once in 90 faults, and keeps a hint from one solve to the next. At hour 6 most of the cost is flooded terms, which it doesn't touch.
- **A nearly free solve after a little news.** In one run all 400 robots solved twice, for three records. Any such short cut starts from the last verdicts or values, and [a verdict has no history](verdicts-without-history.md). It is better not to send those records late.
- **A warm start,** in the same trial, gained 55 to 67 ms. Its first stopping rule let 0.19 mm of history show.
- **Solving straight from the sums** was estimated at 97 ms, and took 137 to 165. **Conjugate gradients on an old factor** need 66 to 85 rounds, and the variances need a new factor anyway.
- **Redoing only what has changed** gains nothing, since 95% of the tags move by over 0.1 mm within a second. **Two levels** would save at most three times on the algebra, since sums or raw claims share 31% of the tags.

**Wrong guesses.** I expected the 25 MB to be still there, and the algebra to be untouchable. But a fifth of the solve was the calibration's dense columns, and most of their time was page faults, at 3 to 15 µs each on a virtual machine.
