# A moved tag is found by all its sightings together

## The problem

Every test was of one claim against the rest. At one look a second, or with a rough camera, a tag's sightings are lone claims, and each passed at the mean of the two places:
a move of 1 m left the tag 9.8 sigma off, with no dispute. With rough odometry the pieces are short. They were shared out between the places one by one, some wrongly, and the map swung by 1.6 m.

## The rule

A move is one event, so each robot's claims have the old place up to some pose, and the new one after it. The score test for a set of ends needs two sums, and both add up over ends.
So `hypotheses/moves.py` tries every such cut, first with the poses held still, and then exactly for the four best tags. The robots take turns to choose their cuts.
With ranges alone the poses follow the move: in small fleet 3166 the first test gave 12 where the exact one gives 48. So each tag with lone sightings also gets the exact test at one cut, between its passes.

`moved_tags.py` gives the lesser place's claims a tag of their own, and selects again. That tag then becomes a private copy, as in any dispute, so its sightings still hold the path.

| choice | instead of | why |
| --- | --- | --- |
| a whole new selection | barring the sightings within the selector's passes | the bent map had disputed a sound tag and rejected 41 true sightings, which must all come back |
| after calibration has had its turn | inside each selection | a wrong wheel radius makes many tags seem to move |
| only if no other move is then left, and at most a tenth of the tags besides one | each tag that fails | the same, and real cameras err alike along a whole pass |
| not if one stretch of odometry explains clearly more | | parting every tag across a slip would build the slip into the map |
| sums and surveys stay at the given place | parting them too | [a sum may hold both places](small-moves.md) |

A tag that is disputed already is first made one again, if its places are within 5 m, and then parted afresh.

Sightings that were all *rejected* needed five to dispute a tag, which a slow camera may never get. Two that agree now do, if they are from spots a metre apart and no sighting that is in follows and precedes them.
Small fleet 2166 went from 147 sigma to 2.4.

## Figures

Of 100 seeded fleets with one knocked tag (`tests/verdicts/knocks.py`, seeds 40 to 139), 18 had a place over 6 sigma off, and 58 disputed the tag. Now 1 has, at 6.2 sigma, and 86 dispute it.
Two of those were mended after I had seen them: trilateration moves the values of all of a rough tag's sightings to its one place, so the rejected ones seemed to be there too.
My first two guesses, about how many arcs it takes, changed nothing.
Of 100 fresh ones (140 to 239), one missed: a sharp camera's 11 sightings at a place 20 cm away were all rejected, and a place had to be 30 cm away. A nearer one now counts if four fifths of the rejected sightings are there.

A solve of 400 robots' sound map (7,387 tags, 779 poses) spends about 5 ms of 420 on these tests and on those for [slips](suspect-steps.md), by a profile. Two alternate runs took 421 and 434 ms before, and 391 and 444 after.

## Left

A move between passes that are in one sum is seen only if its custodian sees it, from 6 to 9 cm. One look at the new place is taken for a false sighting.
