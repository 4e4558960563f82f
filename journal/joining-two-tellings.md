# Two tellings of one path meet

**The problem.** A robot loses its disk, and shares its path again among strangers. When the two groups meet, holders lost evidence.
Of 60 fresh schedules (`--aim second-lives`, from 7700000), 8 failed `shrinks`, and so did 18 frozen ones. Five more lost something for good.

I printed what each failing robot held just before and after. There were two kinds.

- **Something is still on its way.** A shared sum with the shorter telling displaces a longer term, and its receipts follow two seconds later. Or a sum displaces a raw piece, and the raw step beside it has yet to come. Six such orders showed in 16 schedules.
- **All is there, and a guard refuses it.** A closure names a pin that only the shorter telling has.

## What is on its way

| option | result |
| --- | --- |
| tell doubted path again as its measurements, which fit any cut | Of 15 failing schedules 9 passed. One of the rest was now 50 mm off and said "settled". An owner with a short log still lost evidence in three. Most took 1.1 to 2.7 times the CPU |
| the same, with a cap of 10,000 measurements | Not built. A bulk post onto an empty disk looks just like a second life among strangers. Eight such robots would flood 1 MB, which takes 80 s, and raw records are never summed |
| keepers hold those measurements, and flood them as receipts | Not built. It would be exact, but comes as late as any receipt, and a backlog's copies take a minute to hand out. It is what I would try for the closures that still stay out |
| bar a new sum while it costs anything | Not built. It does nothing for a sum that was in use and has grown (130089, 130323), or for records |
| **answer from a copy of what was held before** | All 8 fresh schedules pass, and 14 of the 18 frozen ones, one of them only with [another fix](bugs/bug-short-log-forgets-its-withdrawn-path.md) |

The copy is `recovery/standby.py`. It knows nothing of sums or pins, so it serves every order of arrival. To a robot it is as if the news had come a little later.
Steps go by the newest belief, so receipts are flooded as before, and no datagram changes.

I first meant to end it as soon as the group is at rest. But a holder can be at rest before a keeper has noticed anything. So it waits 5 s more if it holds anything unused.
That wake is set whether or not the copy is in use, since a query must not change when a robot steps.

The copy would hide a fault of the choice itself. So the tests that end a contact after every datagram drop it before they look.

**Cost.** Each solve makes shallow copies of the tables of sums and records, which took 0.1 to 0.5% of the solves' time in two schedules. I did not measure 400 robots. While the copy is in use a query solves twice, and peers' evidence is up to 30 s older, as its ages say.

**What is left.** The copy [outlasts a restart](bugs/bug-restart-loses-the-standby.md). But if a contact ends between a sum and its receipts, the evidence goes after 10,000 more measurements, or in the company of robots that have no receipt either.
It also covers [the sums that fall with an outcast](bugs/bug-peers-fall-with-an-outcast.md).

## What a guard refuses

The guards on [rough](rough-pins.md) and [unsure](short-logs.md) pins left a closure out if three sigmas of the lost path's pull would break the 1 cm or the 1 mrad.
Nobody had measured the other side. Here a closure names the last pose of an old disk, with sensors twice as rough as usual. The figures are the peer's distance from the batch solution of everything, in five draws.

| the closure's sigma | one sigma of the bound | used | left out |
| --- | --- | --- | --- |
| 30 mm | 2.4 mm, 0.46 mrad | 1.1 to 3.0 mm, 0.2 to 0.8 mrad | 3.4 to 13.6 mm, 0.3 to 2.1 mrad |
| 15 mm | 4.9 mm, 0.88 mrad | 2.4 to 6.9 mm, 0.5 to 1.6 mrad | 7.8 to 18.4 mm, 1.0 to 2.9 mrad |
| 1 mm | 7.7 mm, 1.26 mrad | 3.6 to 12.7 mm, 0.4 to 2.6 mrad | 10.6 to 19.0 mm, 1.0 to 2.6 mrad |

In all 15 the position is nearer with the closure. I had guessed that the bound was loose by a half, and it is not: the errors are about one of its sigmas.

| option | result |
| --- | --- |
| no guard | 110051, 120119, 120150 and 9920025 pass, at most 5.3 mm and 0.67 mrad off. But among sparse tags a rough pin has left a tag 60 mm off |
| always use the closure, and say `stalled` if it may be felt | Not built. That 60 mm can be outside the error bars, and after a death the stall is for good |
| work out the lost path's pull from the difference of the two terms | Not built. It shows only in tags that the later path never saw, whose hold has faded below the terms' rounding |
| **ask for 1.5 sigmas where no better pin may come** | 120119 and 120150 pass, and so do the first row above and closures of 1 mm among usual sensors |

This moves a limit, and closes no family. A closure that is now used can leave a pose beyond the promise, and the robot says "settled". That was a regression, and such a robot [now says `stalled`](bugs/bug-bolder-guard-passes-a-milliradian.md).
If the lost path pulls by 4.75 sigmas, a closure of 30 mm leaves the peer 1.47 mrad off, and one of 22 mm 1.55.
At the guard's edge the bound makes it one draw in seven. A tester, a model, tuned 180 draws to that edge, and the worst was 1.05 mrad off. I kept the change, since before it each of those closures was lost or stalled the fleet.
A robot that has had one life keeps the three sigmas, since its exact pin is on its way. So does the warning on raw path.

The bound in 110051 [was mistaken](bugs/bug-drag-of-a-whole-pin.md). Schedule 9920025 is still refused, with a bound of 7.9 mm for a real error of 4.8.
Schedules 47 and 90018 needed no guard, but [every cut of both lives](recutting.md).

A second look at the regression found no way out. `test_a_mild_closure_just_beyond_the_guard_is_used` and `test_a_closure_that_is_used_at_a_logs_end` have the same sensors and the same closure's sigma, and differ only in noise that no robot can see.
So any limit fails one of them. Saying `stalled` between 1.5 and 3 sigmas fails the first too, since it must settle. Only more data can serve both: a keeper could hold every eighth pose of each piece, at an estimated 70 B a piece,
from which an owner would work out the lost path's pull. That changes every keeper's letters, and was not built. Sharp closures of a dead robot's shorter life would need the same on every holder.
