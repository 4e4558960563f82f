# The owner tests each tag before its piece is summed

**The problem.** A term can't be parted, so the judge never sees a move that the owner's screening has let through. Two kinds got through, though a central test shows them by seven sigma.

## A tag that was nudged between two passes

The owner compared its piece with the sums by one χ², at odds of 10⁻⁹. A move of 5 cm gave 55 on its own tag, and that was lost among the freedoms of a dozen tags.
[Lowering every gate for a move](small-moves.md#the-central-tests-gate) had changed nothing, since none of them was this test.

Now each tag is freed from the sums in turn, by a score test. If one fails at 10⁻⁶, the piece stays raw and the judge decides. The gate is wider where the median tag scores high.
No tag can score more than the whole piece, so most pieces are not tested at all.

These are 36 fresh pairs of passes, a quarter of them in space, with moves of 3.5 to 7.5 cm.

| the central test's χ² | fleets | disputed before | now |
| --- | --- | --- | --- |
| under 49 | 8 | 0 | 2 |
| 49 to 66 | 6 | 0 | 3 |
| over 66 | 22 | 20 | 22 |

None disputed another tag, and no place or pose was over 3 sigma off, before or after. The three that are left between 49 and 66 were not traced; a track that is cut in two pieces shows only part of its χ² to each test.

## A surveyed tag that moves between a few looks

A survey holds its tag to 5 mm, so a move that goes unseen leaves it 20 to 56 sigma off. We logged the owners' scores in twelve such fleets. Most had a look or two of one place and the rest of the other, in one piece.
Those scored 23 to 68, but no test tried a cut with under three looks on a side.

| change | what it does | of 36 moves with a χ² over 49, a place or pose is over 6 sigma off in |
| --- | --- | --- |
| raw looks are tested against the sums, as sums were against raw looks | the first trial. It mends the tag of seed 300008 | 16 |
| a track of up to 16 looks is cut at every look, and a surveyed tag's gates are 10⁻⁴ | if a cut fails, all its looks go to the judge one by one | 7 |
| a robot's last lone look is covered, in or out, if other looks lean its way; and so is the bend | the second row had left one look rejected and one averaged, 45 to 56 sigma off | 3 |

The bend is how far the map would move if all of that tag's looks were of the other place. It is covered like any rival, and took a peer's pose in seed 300008 from 6.1 sigma to 2.9. No mean changes, and no conflict is listed.
At first every covered place had its bend. But two sound fault schedules score 24.6 and 44.8 on one surveyed tag, sums against raw looks, and their whole maps were 7.8 and 5.5 times too wide. Why they score so high was not traced.
So the bend now needs seven sigma, a χ² of 49, which was chosen knowing those two; seed 300008 has 62. A fainter move widens only its own tag. In seeds 320000 to 320039 that adds no miss at six sigma.

In 40 fresh fleets, 26 moves had a χ² over 49, and six of those missed. In three, the moved tag's own lone looks had passed for noise of up to 4.9 times the variance, which widened the cover's gate too.
Going by the fit of all the evidence there mended those three, and was undone. In the sound scenario `straight` it took the gate's scale from 3.19 to 1, covered a sound surveyed tag
as if it had moved, and made error bars 1.24 times too wide, which the audit fails. Of the other three, one had a χ² of 57, one a pose at 6.2 sigma, and in one a calibration seemed to explain the looks away (320020, 320039 and 320008).
Moves with a χ² under 49 were mostly missed, and left the tag 20 to 45 sigma off.

## One test in place of four

Those figures counted only moves with a χ² over 49. A central test that is told the tag, and tries every time for the move, sees them from about 28 on at one false alarm in 100,000. Of 55 such moves, 19 were missed.
We printed each one's claims and scores. In 15 the judge held the looks that showed the move, and never tested them together. It tested all the looks, sums against raw looks, raw looks against sums, and a last lone look.
None of those is the likelihood ratio, in which each robot has the new place from some pose on.

| change | what it does | of those 19, still missed |
| --- | --- | --- |
| the judge tests the best set of that form. Rejected looks within a metre count, if the others lean their way. Its gate goes by the noise that is left once the move is allowed | it replaces three of the four tests | 6 |
| the owner's cut also counts what the sums say of the earlier place, at odds of 10⁻³ for a surveyed tag | 320028, 320039 and 320040 | 3 |
| the bend is the map's exact response to those looks, and is covered from the usual gate on | two poses that were 6.2 and 7.3 sigma off | 1 |

Fresh seeds then missed 8 of 81. We guessed that a calibration had explained those moves away, and mended that to no effect. In fact the owner tried only the cut that a rough score liked best.
That score holds the poses still and takes each axis alone, and gave 10 where the true gain was 53, and 17 where it was 1. Now each later look gets a landmark of its own in one elimination, which gives every cut's gain exactly. That mended four of the eight.

| fresh seeds 340000 to 340089, with all of it | moves that the central test sees | missed |
| --- | --- | --- |
| the owner's odds are 10⁻³ (chosen) | 76 | 1 |
| 10⁻² | 76 | 1 |

That one has a single look of the new place, which is rejected. Its log is that of a mine in which the look is false and nothing has moved (`test_one_look_of_a_move`).

At first the test moved a sum without the term that a receipt takes out of it. The two pull against each other, so a sound tag seemed to have moved, and error bars were five times too wide (schedule 60426 of `second-lives`). They now move together.

## Moves at the central test's limit

Four moves were left, with a central χ² of 27 to 34 (320012, 330010, 330047 and 330070). The owner saw 9 to 12 of that, and summed the looks. Later looks could then no longer add to it.
We hoped to show that no solver could see them. But with every look kept raw the judge covers all four, since its gate is about 20. So they are the design's misses, and not the evidence's.

| the owner's odds for a short track of a surveyed tag | of those four, missed | raw records in those fleets |
| --- | --- | --- |
| 10⁻³ | 4, by 23 to 42 sigma | 49, 36, 11, 39 |
| 0.02 | 1 | 50, 45, 25, 45 |
| **0.02 until a sum has that tag, and then 10⁻³** | 1 | 50, 45, 11, 45 |
| every such track stays raw | 0 | 56, 54, 75, 68 |

The odds of 0.02 were chosen knowing those four scores. They cost one raw piece for each 50 short tracks on new ground, and nothing on known ground. The last row would grow with the hours.
Eight fresh seeds had the same records and outcomes with the change as without. One of them is 18 sigma off even with every look raw (360002).

**What was left** is 330047, whose tag a sum has already (`test_and_one_that_still_goes_unseen`).

## No odds mend the rest

Odds of 0.02 on a second pass do mend 330047. So we drew fainter moves, where that should show, and played each miss again with every short track of a surveyed tag kept raw. The judge then has all that a central test has.

| | fleets | missed by over 6 sigma | of those, covered with all kept raw | with odds of 0.02 | 0.1 | 0.3 |
| --- | --- | --- | --- | --- | --- | --- |
| new ground: 8 to 16 cm, in the first round trip | 79 | 31 | 7 | 0 | 2 | 4 more |
| known ground: 4 to 8 cm, after three round trips of five | 32 | 23 | 12 | not run | | |

So 0.02 would only have passed the test. Most misses on new ground are the evidence's, at up to 30 sigma. But known ground is worse than we had thought, since each pass is tested alone and then summed.
One move there had a χ² of 54 over all its passes, and left the tag 14 sigma off (`test_and_one_that_each_pass_shows_a_little_of`).

| option | why not |
| --- | --- |
| keep all such tracks raw | About 80 to 230 records where there were 8 to 120, and they grow with every pass |
| keep them raw for a tag's first few passes | It is bounded, and mends those 7 of 31. It about doubles the records there, and does nothing for known ground, where tags get knocked |
| the owner adds up its passes' scores, and stops summing at a gate | Reasoned. What is summed by then is lost to the judge, which starts again from nothing. And in a large fleet no owner has more than a pass or two |
| keep the last few terms of each surveyed tag apart, and sum them later | Reasoned. That would match a central test over a window. But it needs [records that retire](no-retirement.md) |

None was built, so this stays open.

## What it costs

In three runs of eight robots (`underfold` twice, and `levels`), none of these tests fired in 1,201 pieces and 746 selections. The owner's two took 0.3% of the CPU.
By their gates, sound sensors leave about one raw piece for each 10,000 tracks of a surveyed tag, or for each 250 that have at most 16 looks, and one for each million other tracks.
The exact cut ran twice in 262 screenings of `underfold` with eight robots, and never fired. On a robot's disk from minute 15 of that mine, the judge's one test takes 3 ms of a solve, where the four took 8.
A tag that has really moved keeps the path beside it raw, as larger moves did already.

**Tests.** `test_a_move_that_a_central_test_would_see_is_disputed`, `test_a_surveyed_tag_covers_a_move_that_few_looks_show`, `test_and_one_that_a_sum_hides` and `test_and_one_that_only_all_the_later_looks_show`.
