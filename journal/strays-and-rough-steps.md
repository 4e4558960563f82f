# Strays, rough steps, long spins and short runs

**Problem.** Four kinds of input still got error bars that missed, or that were hundreds of times too wide. Three had no test. Building those tests showed that two were worse than we had written down.

## A false survey against a short run of closures

A run of up to four closures is cheaper than an anchor, so it lost with no conflict. That price was set for priors: without a robot's only prior, any run fits, so its fitting says nothing.
A survey holds only part of a pose, and a false run seldom passes once it has gone. A run that does pass now ties with the survey, also where the survey is a hinge. The means still follow the survey.

| small mines with closures, not tuned on | before | now |
| --- | --- | --- |
| 404 with a false survey: misses, in sigmas | 29, 565 and 1,521 | 29 |
| 540 with a false run: those with a conflict | 7 | 7 |

The 29 was a step that had lost to the survey of a hinge, which counted as checked. A hinge's own survey is now always tried, and that mine is covered.

## Scattered false sightings, with few priors

A *stray* is a lone sighting that is far from its tag. We put 0.4 to 1% of them into `underfold`, with eight robots of which half had a prior. We expected wide error bars.
But in 8 of 16 fleets true priors or surveys were rejected, mostly with no conflict, and up to three robots lost the mine's frame.

| cause | cure |
| --- | --- |
| without a prior, its robot's strays lay between two frames. There they passed for hinges, which cost nothing, so the prior lost to rivals that nobody could name | a stray, or a sighting that was discordant, stays a mistake if it only becomes a hinge |
| two strays agreed on their distance by chance, and placed a robot that had no prior | as with closures, up to four lone sightings join nothing if as many strays contradict them |
| a survey that was a hinge went out with the strays that disagreed with it | it stays, if they are outvoted or far off |
| any stray fits once the only link between two parts has gone, and that was listed as a tie | among many, a stray is no such rival |

On those 16 fleets and 10 more, with up to 16 robots and in 3D, no prior or survey is rejected now, and no tag has a sigma of over 2 m. We tuned on all 26.
`test_chance_agreement.py` has a harsher mine of six robots. Each cell is out of 40 seeds, before and after.

| strays | a true anchor is rejected | frames are joined wrongly | an anchor is in a conflict |
| --- | --- | --- | --- |
| 10 | 40, 0 | 0, 0 | 6, 6 |
| 30 | 40, 2 | 8, 2 | 6, 3 |
| 60 | 40, 0 | 26, 0 | 26, 13 |
| 30, in 3D | 40, 0 | 0, 0 | 8, 1 |

The conflicts that we traced are ties: one survey against one sighting of a tag, or a prior against two strays that agree. The second has the data of a false prior, so it [stays covered](scattered-misreads.md), however wide that is.

- **Failed: capping what a trial saves by its named rivals' prices.** It mended these fleets, but a false prior then beat two surveys in space, by 112 sigma.
- **Failed: looking only at bridges,** as the rule for closures does. Four strays tied two robots and the mine in a ring.
- **A cost.** In one fleet a false run of closures alone placed a robot, and strays had put it in a conflict by luck. It is now believed, as it would be with no strays.

## Odometry that understates its noise

With steps of 2 cm and 5 mrad that stated a tenth of that, three robots rejected 2,234 of their 3,600 true steps, nearly all as outages. The stretches between were too short to show the noise, so it went on.
Screening now weighs steps by their [jitter](cameras-and-jitter.md), which is a median and so ignores a few false ones. The fit that is summed still has the stated weights.

| that shift | before | now |
| --- | --- | --- |
| rejected steps, and conflicts | 2,234 and 2 | 0 and 0 |
| raw records | 7,374 | 147 |
| time, with the audit | 161 s | 12 s |

Of 27 shifts that stated a third or a tenth, none rejected anything, one had a conflict, and the audit passed all. A slip of 1 m among such steps is still rejected, alone.
We did not use the owner's full estimate, since a slip can pass for noise in it, and the first piece has none. Odometry that understates only some axes shows no such jitter, and is screened as stated.

## A longer spin, with one tag in view

The owner doubts the few steps in the middle of the spin. Those on each side are as false, and nothing covered their poses.

| spins of 30 to 50 cm | worst pose, in sigmas | widest tag |
| --- | --- | --- |
| as it was, 30 drives | 5.3 | 2 × 10¹³ m |
| every step of the spin goes to the judge | 11 | 2 × 10¹⁴ m |
| **the owner covers the poses around such a step, by what the tag shows,** 48 drives | 3.6 | 12 m |

The absurd widths came from asking a claim to make room for a rival on which it had no effect but rounding. The 12 m, in 2 drives of 48, is a swing of what lies beyond the step about its one tag.

**Failed: weighing each give against the strain that it leaves.** It took one drive from 1 m to 0.2 m, but uncovered false surveys, by 12 sigma in one mine.

## Still open

Both are expected failures, and both failed before these changes.

- Two strays that agree can join two local frames, if no other stray lies between those. Each frame's one survey is then rejected.
- In two small mines a listed conflict's cover misses by 6 and 16 sigma. The truth is a wide swing about a survey. We suspect the cover's linear model, and the trial's own solution would be the better source.
