# A tag that moves a little: three tests must agree on what they can see

**The problem.** A tag that was knocked 15 cm aside between two passes bent the rest of the map by 25 mm and 3.2 mrad, in some runs. At 8 cm it was not disputed, and poses beside it were 19 mm off.
Sightings have 5 cm and 10 mrad throughout. Bends are against the batch in which the second pass sees a new tag.

## Why only some runs

In virtual time at the log's own pace, 15 cm never bent anything. It did when measurements were fed 12 times as fast, as the first report had: the first robot's last pieces then reached the custodian after
the second robot's. The owner's test had nothing to compare with, so the custodian's decided, and that allowed each landmark 2 cm for rounding. It saw no move under about 18 cm. The judge sees 10 cm. In between,
one sum held both places, the judge parted it from another that held one, and the half-made split bent the far map. **A split is only sound if whoever adds is at least as sharp as the judge.**

| change, each by itself | gain |
| --- | --- |
| the custodian allows 5 mm | in that race, 10 cm bent the map by 49 and 86 mm, and now by 0.2 mm. From 9 to 30 cm, all 12 runs are disputed and within 0.2 mm |
| a robot's raw pieces are tested together (`pulled_apart`) | with no race, 6 to 8 cm are disputed in all of 10 runs and 5 cm in 2 of 3. Before, 8 cm was in 2 of 3 and 6 cm in none of 2 |
| a sum is tested so too, from a χ² of 100 | 8 cm between two sums and a piece is disputed |

In five mines with no moved tag, one with a wrong wheel radius and a gyro's bias, 501 comparisons reached a χ² of 7.2 with 5 mm, and 4.4 with 2 cm. The gate is 41.

Each piece alone passed as one of the long tails that real sensors have: two had 19 and 49, where 100 is borne, and together they had 96. So the pooled test counts only if the same source's other tags show no such tails.
It adds no judge: it puts the tag on the list of those in two places, which get the plain gate. It runs only if some association is in by that allowance. It never fired in those five mines, or in the first 300 s of MRCLAM's set 7.

## What failed

- Testing sums from a χ² of 41, like pieces. It disputed 5 cm between two sums, but in the race it parted moves of 6 and 7 cm that the custodian had let through, and bent the map by 24 to 67 mm. Undisputed, those bend tags by 2 mm at most.
- Allowing 2 mm. It only moved that band.
- The median of a dozen tracks as the measure of tails, with no allowance for its own error. A moved tag strains its neighbours, and so hid itself.

## What is left

- A move under 6 to 9 cm, by how the passes were summed, is not disputed. Other tags then move by under 3 mm, and poses beside it by up to a quarter of the move. At 4 cm a central test has a χ² of 33 for a gate of 27.6, and real cameras differ by as much between passes.

## A glimpse that a sum has at the wrong place

If a sum has only a glimpse of the tag, the next pass joins it, since a few far sightings can't show a move of 10 cm. When a later piece disputed the tag, the glimpse stayed at the wrong place. That bent a tunnel of 60 m by up to 125 mm.

| option | outcome |
| --- | --- |
| add no term where the sum can't test it | on paper: every piece ends in a glimpse, so a glimpse of the *new* place could never be summed |
| the owner issues that piece again, raw | on paper: it needs a living owner, and the belief would have to prefer the raw telling |
| **its keepers flood the term's receipt, and each belief subtracts the term at the one place and adds it at the other** | bends of 68 to 96 mm became 0.1 to 2.3 mm, for either robot's glimpse, in 2D and 3D. That 2.3 is the worst of 23 runs with moves of 10 to 16 cm |

One function tells keepers and beliefs which terms are misplaced: those that fit the other place better, with a robot's consecutive terms taken together. It looks only where the two places are under a metre apart.
So a mine with no small move pays nothing. One with such a glimpse pays a receipt, and one more solve in each belief, and that sum is no longer merged with others.

## The central test's gate

I set the false alarms of all four tests for a move to the central test's 10⁻⁶, from 10⁻⁹. Nothing changed: 4 and 5 cm stayed undisputed, and 6 and 7 cm between two sums were disputed either way.
So those gates are not what hides the move, and I did not find what does. It was [the owner's test against the sums](nudged-tags.md). Undisputed, 5 cm moves other tags by 0.1 mm and poses by 7 mm.
