# Path on ground that earlier passes have mapped

**The problem.** Ordinary vehicles leave much of their path raw, on ground of any age. A piece is summed only if it is rigid by itself, and if its term is faithful a sigma away.
A first trial made those two tests 1.5 and 10 times as lenient, and took a third off a tagged mine's records. It had not been tried in a long dead end.

## Why a forward camera stays raw

Two robots worked 120 m for four minutes (`tags.field_of_view_rad`). These are the poses of the second half, by what refused them.

| view, tags apart | summed | a step that no tag spans, or a gap and its fringe | not rigid, or not faithful | one tag in common with the path beside | other |
| --- | --- | --- | --- | --- | --- |
| 2.1 rad, 8 m | 14% | 66% | 14% | 0 | 6% |
| 1.4 rad, 8 m | 8% | 67% | 16% | 0 | 8% |
| 2.1 rad, 8 m, 3D | 6% | 81% | 8% | 0 | 4% |
| 2.1 rad, 4 m | 86% | 7% | 0 | 7% | 0 |
| 2.1 rad, 4 m, 3D | 76% | 0 | 24% | 0 | 0 |

We had expected the two tests to be the cause. But a camera that reaches 10 m loses a tag about 2 m before it passes it, just as the next comes into view. So at 8 m most pieces have a few steps between two tags, and no leniency helps.
Those steps must be tested against the map, and the piece linearised there. On such ground there is never a sum to ask, so [the last solve is asked](#the-map-tests-a-later-pass).

## Three rules

*Everywhere* is the first trial. *Trodden* allows a term as many times the error as there are earlier passes to share its weight, up to the same limits. A sum counts as one pass. Each figure is of one run in virtual time.

| | today | trodden | everywhere |
| --- | --- | --- | --- |
| raw records: `deep`, all tagged, 3 vehicles in 300 m for 5 minutes | 793 | 684 | 620 |
| the same with poses at 2 Hz and no closures, 400 m for 8 minutes | 183 | 197 | 121 |
| a forward camera in 3D, tags 4 m apart | 169 | 153 | 141 |
| the worst of those three, mm from the batch | 0.5 | 0.5 | 0.7 |
| a dead end of 360 m at 2 Hz, mm | 1.8 | | 2.8 to 9.1 |
| of 900 m, seeds 1 and 3 | **16.5**, 0.3 | the same | 6.4, **34.7** |

So *everywhere* breaks the centimetre where the map is a long lever. *Trodden* changes nothing on new ground, but gains a seventh at best, and took 15 to 30% more CPU. At 2 Hz it sums more path and keeps more records, since each change between raw and summed costs a conditional.
Counting only raw passes gained nothing at all, because a piece's tags are mostly part raw and part summed.

Neither is worth moving every frozen schedule for. `trodden-ground.patch` has the second. A limit that follows the map's sigma and its distance from a survey might give the first one's gain safely, and was not tried.

## The map tests a later pass

Two robots with a view of 2.1 rad worked 120 m, with no closures. We first took tests away, to see what each was worth. These are raw records a vehicle-hour in the last part of a shift.

| taken away | records |
| --- | --- |
| nothing | 1,250 |
| gaps of under 5 m | 520 |
| and the tests of rigidity and kinks, loosened 3 and 30 times | 520 |
| and all gaps, and the test for a hinge | 12 to 48 |
| and with pieces twice as long | 0 |

That is unsafe on a first pass, where nothing would test the wheels between two tags. So the rule is:

- A robot keeps the tags of its last two solves. One that holds none of a piece's own measurements is its witness, since a solve includes the path that still waits.
- A piece whose tags all are in it is fitted with the tags on both sides. It must have the map's shape, and no stretch between two looks may be strained.
- Then gaps of up to 8 m and hinges are allowed, and it may be half as rigid. Its term must be as faithful as any.
- On such ground a piece is up to three times as long, if it has too few tags for a frame, or if the last was too short for its first pin to fade.

| in the order that they were built | records |
| --- | --- |
| the witness alone | 280 |
| and a joint's window that reaches back to a second tag (dropped) | 280 |
| and longer pieces | 0 |

**A wrong guess:** that pieces with one tag were the rest. The cause was a cascade. A hold takes 300 poses or more to fade with one tag in view. So the pin after any raw step reached the end of its piece, which made the next step raw.

Half as rigid changed nothing at 1 m/s, and we took it out. But at 3 m/s in a straight tunnel it is 0 against 2,500, so it went back in.
A test of spinning wheels found two holes. A dead end's long silence excused every gap near it. And 0.6 m between two looks of one tag left the shape alone, and passed. The limits of 8 m, a half and three pieces were chosen on these mines.

| two robots; by quarter of the shift | first | second | third | last | from the batch |
| --- | --- | --- | --- | --- | --- |
| 120 m, 15 minutes, a fresh seed | 694 | 250 | 0 | 0 | 0.24 mm |
| 1.4 rad, 20 minutes | 435 | 0 | 0 | 0 | 1.2 |
| 3D, 80 m, 10 minutes | 572 | 1,131 | 632 | 109 | 0.26 |
| 3 m/s, 1.4 rad and biased sensors, 400 m | 2,274 | 900 | 450 | 547 | 0.94 |
| 25 closures a minute, 200 m, 20 minutes | 6,391 | 3,383 | 3,860 | 3,817 | 1.0 |

All but the first are from before the two holes were closed. Eight straight tunnels of 300 to 700 m, surveyed at the portal, ended within 1.5 mm. A ninth, whose sigmas reach 2.4 m, ended 10.3 mm off, and 10.7 without this rule.
Eight robots of `underfold` send the same kilobytes as before, and end as near.

**What it does not mend.**

- With closures the path is summed, but a pose that one tag holds is so loose that most closures are promoted.
- A 2 Hz lidar in 3D still leaves 340 to 460 records. With ten times the kink on the map it left 26 to 196, but that is the limit that broke the 900 m dead end, and we had no long runs of it.
- A second try for every piece that is too loose took a bag with assumed noise from 46 to 31 records in two minutes. It was not run on long levers, and is left out.
- A fully tagged `deep` had 2,278 against 2,293 without the rule (three vehicles, 300 m, 8 minutes). Nearly nine in ten of its records are promoted closures and their pins, and the rules for those were not touched.
- `deep` itself, with five vehicles for 15 minutes on two busy cores (seed 7731), held 2,750 records a vehicle-hour. An engine was 28 s behind at the stop, and the fleet did not settle in time, though its answers were within 0.8 mm.
  One robot's 95% ellipses held 89% of the truth, with sigmas at least 1.07 of the batch's, and the fleet's held 96%. That is not traced, and was not run without this rule.

## A wrong mean that this found

The rule in use already left that 900 m dead end 16.5 mm from the batch, with a third of its first 300 m summed. It has tilts, surveys at the portal alone, and steps of 1.5 m.
Its turn is only 0.03 mrad off. It had [three causes, of which two are mended](bugs/bug-long-dead-end.md#with-poses-at-2-hz-it-was-17-mm).
