# False surveys of plan or height alone are found by solving each placing

**The problem.** Distances can't test such surveys, so a search placed the map on them, and gave up if a second placing fitted nearly as well. The surveys then went to an axle, whose solve started from the axes that they don't measure.
It wandered, and rejected whichever it ended far from. What was left often placed the map with no rival in sight. A false survey can fit the others once the map has rolled or tipped by metres, which no linear test sees.

The known issue read like one odd seed. In a sweep of 110 drives, 17 missed the truth and 22 lost a true survey with no conflict.

**The choice.** `hypotheses/placings.py` runs where a region uses no prior, has a partial survey, and has a survey that is rejected or only a hinge.

1. It selects once with no anchors, which gives the map's shape and its covariance.
2. It puts that shape on the surveys from 256 starts, each of which leaves out one survey or none. Each minimum is priced by the one cost.
3. The cheapest explanation, and those that tie with it, are solved as whole selections. The cheapest of those is believed, and a tie is a covered conflict.

An axle now starts from such a search too. And a placing is sure only if it stays so without the surveys that disagree with it.

These are fresh drives of `partly_surveyed`, with one false survey of six: seeds 300000 to 300029 in the straighter tunnel and 8 m off, and 300030 to 300059 in the other and 3 m off. Each version ran once.

| of 60 | before | now |
| --- | --- | --- |
| a tag is over 6 sigma off | 6 | 1 |
| a true survey is rejected, with no conflict | 12 | 1 |
| a conflict is listed | 11 | 14 |
| every tag is in the mine's frame | 26 | 16 |
| CPU of one belief each | 62 s | 29 s |

The one miss has nothing rejected: the false height fits as a true one would, and every tag is within its `protection_m`.

**What it costs.** Fewer maps are placed, since the five true surveys often allow two placings, and the false one had chosen between them. A region with sound partial surveys that stays in a local frame pays for one more selection and search in each belief, about 1,000 steps.

## What else was tried

| option | outcome |
| --- | --- |
| count a partial survey as less of a hold, so that [its other side](solving-the-other-side.md) is tried | Not built. A selection with the false survey still in takes up to 8,000 steps, and there is one for each survey |
| select as before, and search only if a survey is lost | In 90 drives, misses fell from 16 to 6, but CPU rose. With the axle's new start, one drive spent the whole allowance before the search began, and stalled |
| **search first, and select with the false survey only if the shape may be at fault** | Chosen. The most that any of 110 drives took was 6,400 steps |
| go on to dearer explanations while the selection confirms none | With a wrong tag size, 8 of 15 drives stalled, where 3 had. Now 1 does |
| solve each trial's other sides | 21,000 steps for a moved tag, against 6,500. Only the winner's are solved |
| judge a second placing with 5 cm of slack on every point | 11 of the 60 were placed. Some rivals had a χ² of 79 to 297 by the shape's own covariance, which now decides |

## Left open

- A tag size that is 0.3 to 3% wrong costs true partial surveys in 13 of 15 drives, as it did. None missed the truth. The calibration blames the wheels, and only whole surveys can show a stretch.
- An axle whose roll is all but free can still lose a true survey.
- In one drive, a false survey that passed moved a tag by 1.53 m where its `protection_m` was 0.92 m. The level is linear, and the map had tipped.
- Four drives with a false survey each, in one fleet, took 37 and 46 s of CPU in all, where they took 31 and 28 s and lost nine and ten true surveys.
