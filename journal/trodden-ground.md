# Looser tests of a piece: not in the product yet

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
Those steps must be tested against the map, and the piece linearised there. Nothing does that yet, since on such ground there is never a sum to ask.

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

## A wrong mean that this found

The rule in use already left that 900 m dead end 16.5 mm from the batch, with a third of its first 300 m summed. It has tilts, surveys at the portal alone, and steps of 1.5 m.
Its turn is only 0.03 mrad off. It had [three causes](bugs/bug-long-dead-end.md#with-poses-at-2-hz-it-was-17-mm).
