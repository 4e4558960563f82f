# A surveyed tag that moves, and is seldom seen

**The problem.** Small fleet 100126 had a tag 47 sigma off. It had moved by 23 cm, and each of two sums had one look at the new place. Their tests gave 22 and 27, and 53 together. The survey holds such a tag to 5 mm, so any move that goes unseen is a gross miss.

I took it for a gap between two tests. Then I drew more fleets like it (`seldom_seen`), in which the tag moves while a robot is near. Over half of the moves that a central test shows by seven sigma were missed, for four reasons.

| cause | fix |
| --- | --- |
| the tag moves in the middle of a piece. Screening's gate is ten sigma, and the term averages the two places | `slight_move` cuts the piece at the judge's gate, which is wider where the other tracks score high too. It runs last, so that it takes nothing from the tests for slips |
| both looks at the new place are rejected, but it is under 30 cm away, where five were needed | two do, as they did further away |
| sums lean away from the survey, but each claim passes | from odds of 10⁻⁴, the tag's error bars cover the place that its sums, or all its sightings, point to. No verdict or mean changes |
| the move is found, but a selection with long wheels costs less | the other place is covered |

These are fresh fleets, from seed 300100. The second run was stopped after 98.

| | before | now |
| --- | --- | --- |
| moves that a central test shows by seven sigma | 53 | 51 |
| of those, disputed | 13 | 25 |
| a place is over 6 sigma off | 37 | 19 |
| over 20 sigma | 28 | 11 |
| of 20 with no move: a miss, a dispute or a rejection | 0 | 0 |

Among 75 small fleets from seed 300000, with no mistake, a moved tag, a false survey or a wrong scale, none failed. The cut fired in one, which had a moved tag, and the cover in six, which had a wrong tag size or a false survey. Slower fleets were stopped at 15 s of CPU, and not judged.
Of 110 light fleets in the plane with mistakes of every kind, from seed 301000, two failed, as they did before: a late camera left 6.4 sigma (301351), and a noisy one stalled the search (301352).

**What it costs.** A piece whose best cut scores over 14 takes one more fit, and a cut leaves a raw piece. About one sound surveyed tag in 5,000 should get a sigma of a few centimetres.

## What failed

- Testing a tag's sums together, and making them a track of their own ([the patch](sums-together.patch), less its call in `_Selector._move`). It disputed the tag of 100126, but fired in none of the three like cases that I traced, since a moved tag strains its few neighbours.
  And parting a sum that has both places [bends the map](small-moves.md).
- Covering the other place with no sigma of its own left 9 sigma.

## Left open

A term can't be parted. If its own looks show the move by under 6.5 sigma, what the survey and other passes would add is lost. Only keeping the sightings of surveyed tags raw would mend that, and it was not tried. [Lower gates for such tags](nudged-tags.md) have since mended most of it.
