# One tag places a vehicle

**The problem.** A detector gives a tag's whole pose, and a sighting could only give its position. So a vehicle needed two surveyed tags in the plane, and three in space, and one drove 44 m past surveyed tags before it knew its place.
`"model":"pose"` lets one tag do, with a flipped rotation rejected and the position kept. A fleet that measures no poses of tags must pay nothing for it.

## The options

Only the last was built. The others lost on paper.

| option | for | against |
| --- | --- | --- |
| every tag is a pose in the map | the textbook model, and no rule about which rotations count | sums are stated over lengths and angles between points, so their format, rounding and custody all change. The map doubles in 3D. Flips would have to be screened before every sum |
| a tag is two or three points, a little apart | no new kind of variable | their noise is one measurement's, so they are no independent sightings. Near tags are what the tests for twins and misread ids look for |
| the owner turns a sighting and a survey into a prior | nothing new for the judge | every such prior repeats the survey's error, so it counts twice. It is stale when a survey is superseded, and can't be made before the survey has come |
| a surveyed tag is a pin, with whole sightings as closures to it | no new factor, and no new rule for frames | the position of such a sighting must then stay out of its piece, or count twice. A flip rejects that position too |
| a variable for a surveyed tag's rotation, and a new rule for hinges | the survey's error is shared exactly. This was the first plan | a new kind of factor and of tie, in the solver's kernels, the judge and the audit. Many flipped looks could still outvote a true survey |
| **each belief turns a look's rotation and the survey's into a prior** | no new factor, tie or kernel. Superseding and late surveys just work, since the prior is made afresh | the survey's error is shared by weights, which is exact only for equal looks. A belief that needs rotations solves twice |

## The choice

**Split.** A measurement is a position with its marginal noise, and a rotation. Everything that read sightings and surveys gets the position, so path is screened and summed as before.
If the noise correlates the two, with a largest canonical correlation of ρ, both variances are multiplied by 1 + ρ. That is the least for which the two parts together are never surer than the whole.

**The prior** has the rotation that the look and the survey imply, and a sigma of 900 m on its position. That still ties a frame, and the tag's own position does the rest.
With n looks at one tag, each takes n times the survey's variance. For equal looks from a standing vehicle that gives the exact σ²/n + σ²(survey), and otherwise it errs on the safe side.

**Positions first.** A flip is no independent mistake: a parked vehicle may get the same one in every look, and sixteen priors that agree beat one true survey of a second tag.
So the map is found without rotations. Those of a frame that is then in the mine's are not used at all. In space, where two tags are not enough, rotations that have cost a survey or disputed a tag are thrown out, and the rest are tried.
The price is a step in the error bars when the second tag comes, and that the means are not those of a solver which uses every rotation. The evidence lists the ones that count.

**Who floods what.** The owner's own solve shows which of its claims name a surveyed tag from a local frame. It reads those looks back from its log, so nothing new is kept, and the survey may come an hour later.
Each rotation is a record that covers no `seq` and pins its pose. The first 16 looks go at once, and then the gaps double up to 30 s, since a parked vehicle's heading drifts if no look is recent.
That is at most 22 records and two a minute, beside the four raw pieces a minute of such path. A placed vehicle floods none.

## Flips

`python -m benchmarks.one_tag --seeds 100..200` parks a vehicle 2 to 6 m from one tag for a second, at 20 Hz with 3 cm and 0.03 rad. Every trial ends in `"mine"`. The table has the share of 95% bounds that hold the position, and the median sigma.

| flipped looks | 7 looks at once, the judge's own vote: 2D | 3D | 16 at once, and a narrow vote is a conflict: 2D | 3D |
| --- | --- | --- | --- | --- |
| none | 97%, 4.9 cm | 97%, 7.2 cm | 98%, 3.9 cm | 97%, 5.7 cm |
| 10% | 97%, 5.2 cm | 99%, 7.5 cm | 97%, 4.0 cm | 98%, 6.0 cm |
| 30% | **85%**, 5.7 cm | **89%**, 8.6 cm | 98%, 1.5 m | 100%, 2.3 m |

I had guessed that the judge's vote would do. But it prices each false prior as a rare mistake, so five flips beat three true looks for good. With a rate of flips that is unknown, 12 against 4 is wrong one time in 40.
So under three to one is a conflict. That ratio and the 16 were chosen after the first columns were seen, and the two changes were not measured apart.

The first plan also covered the mirror image whenever no second tag checked it. That makes the error bars metres wide for every tag that is seen obliquely, even if no look has ever flipped, so one tag would place nothing.
A detector that flips every look is therefore believed, as a lone false prior is, and `protection_m` is null.

The audit at first called such a conflict an inflated error bar. It now works out for itself how far the rejected rotations could move the map, where they are over a quarter.

## Other trials

| trial | result |
| --- | --- |
| 44 generated shifts of three robots with no priors, in 2D and 3D, with one survey or more and up to 25% flips | all in `"mine"`, and 43 keep the five promises. The other has error bars five times too wide, and four times with no survey at all: a false alarm about a sensor, among misread ids |
| a real robot with an empty disk, from the post of a survey and one look to an answer in `"mine"` | 0.42 to 0.46 s in four trials, in 2D and 3D, on a loaded machine |
| 26 fault schedules, with poses of tags and no priors | 24 pass. One rejects a true survey with range and bearing too. One states a `protection_m` of 1.1 mm in a local frame, where the audit has 0.01 mm |

## Bags

Detectors agree that z is the tag's normal and x is to its right, but not on whether z points in or out. A tag is only seen from the front, so the reader tells the sign from the line of sight, and needs no setting.
A table's direction is titled `facing` or `yaw`. In a total station's file `azimuth` is the way from the instrument, and in a mine a `heading` is a tunnel, so those are ignored.

## What it costs other fleets

Two generated shifts without poses of tags, in 2D and 3D, give the same measurements, records, increments and letters as before, byte for byte. A solve makes two more passes over its claims, which look at one field.
