# Saying what nothing checks

**The problem.** A false prior or survey that nothing contradicts is believed, and the error bars then miss by hundreds of sigmas. No engine can do better ([limits](limits.md)), but nothing told a planner
which answers rest on such a measurement. The audit could not tell either, so it excused one place in a hundred, and counted anchors. Small maps failed that for no fault of the robots:

| schedule | what is believed | miss |
| --- | --- | --- |
| 5335 | a survey of a tag that nobody has sighted | 462 sigma |
| 8400292 | the same, on a wiped robot that had heard four surveys and no sighting. Today's engine gets the sightings across in that contact | 4.4 m, 834 sigma |
| 8400104 | a prior, for 3 of the map's 10 tags | 2.3 to 2.8 m |
| 8400427 | a prior, for 2 of 13 | 4.2 and 4.5 m |

**The choice** is the surveyors' minimal detectable bias, carried to the answer as aviation's protection levels are. Along an axis with redundancy r, a fault of √(gate / r) sigmas just passes.
`protection_m` is the longest move that such a fault in any one prior, survey or doubtful step makes. No mean or covariance changes. Every miss in the table has a null level.

In a study of 575 small graphs with one false survey, 247 tags missed by over 5 sigma. 246 were within the level plus 3 sigma, 203 of them unbounded, and one was at its edge. In clean mines of 8 robots, 16% of
places were unbounded in `demo` and 86% in `shift`, but at most 1% of the distances to the next tag. So the level belongs on planners' answers, and widening the map's ellipses by it would make them useless.

## When is an axis unchecked?

r is 1 − P, so it is only as good as P's last digits. Under a lone prior the true answer is null for a place and 0 for a clearance, and both are a division by rounding noise.

| option | outcome |
| --- | --- |
| a floor of 10⁻⁹ on r, and null beyond 100 m (the study) | by arithmetic: a lone prior with a sigma of 1 µm gets 0.17 m, though nothing checks it |
| null where r is under 10⁻⁶ | by arithmetic: a 1 mm survey that 1 m of drift checks would be null, and so would the clearances near it |
| r from the energy of the other measurements, which loses no digits | a solve for each weak anchor, and the audit would have to keep its problem. Not built |
| **null where a fault of 1 km or 1 rad would pass, and would move the position by 10 cm** | rounding in that χ² doesn't depend on the anchor's sigma. Robot and audit agree for sigmas from 1 µm to 50 m |

## How near robot and audit are

The robot's figure has a margin of 1.2, the middle of 1 to 1.5. Over 5,400 levels in 11 scenarios, the two never differed on a null, and levels over 1 mm were 1.145 to 1.23 times the audit's.

**A wrong guess** was that 1 mm would do as the audit's slack for small levels. The fault search found four schedules beyond that. Messages are rounded by up to 2.5% in sigma, so under a fault of six sigmas a tag
moves otherwise by a part of its *own* sigma, even if the batch doesn't move it at all. A robot with an old disk also places its poses by less than its evidence holds. The excess was 0.012, 0.014, 0.11 and 0.19 of
that sigma, and at most 6.4 mm. The slack became a tenth of a sigma, and then a quarter. Adding a sigma to the figure itself would have hidden this, but a clearance that no anchor can move would no longer read 0.
A [later check](check-of-changed-judges.md) found three other causes than that rounding, and took the slack back.

The audit can't know which steps an owner doubts, so the evidence lists them as `doubtful`. That list excuses nothing.

## Small levels: still open

A fault that just passes puts a gate's χ² on the other measurements. If their information is off by a share ε, a position then moves otherwise by up to ε √gate of its *own sigma*, however small the true move is.
Over 17,407 levels in 66 schedules (the six that had failed, and 60 fresh ones), those under a sigma were off by 0.0001 sigma at the median, 0.009 at the 99th percentile and 0.2 at worst.
With no slack, 15 are under the audit's and 118 are over 1.5 times it. With today's millimetre, 27 are over, all in the four known schedules.

| the robot's figure | under the audit's | schedules over the upper limit | outcome |
| --- | --- | --- | --- |
| as it is | 15 | 4 | kept |
| plus 0.005 sigma | 4 | 15 | many true levels are next to nothing |
| plus 0.03 sigma | 3 | 39 | never to be under takes 0.07 |
| at least 0.1, 0.25 or 0.5 sigma, and the audit's upper limit likewise | 0 | 2, 1, 1 | |
| at least one sigma, likewise, with no slack | 0 | 0 | built, and turned down in review: it raises 42% of the levels, and eases both the promise and its judge |

So adding a margin on the robot alone mends neither side. It would take sums whose information is the batch's to a part in a thousand, and an old disk that knew what it had lost.

### The three causes

I set the robot's move under each anchor beside the batch's, in six failing schedules. Eight more bits in the sums, the conditionals or both changed nothing in the two where I tried them.

| schedules | robot without its margin, batch | cause | state |
| --- | --- | --- | --- |
| 60311, 80154 (`second-lives`), 9102842 | 1.5, 2.9 mm; 1.5, 3.5; 35, 24 | An old disk leaves out the poses that its lost measurements would move, but looked for them only back to the last raw step or pin. Poses before that had up to 1.8 times the batch's sigma | **fixed**. These were the only ones that were too small by over 1 mm |
| 80130 (`second-lives`) | 4.4, 2.7 mm | A closure joins the pose asked about to one five steps from a peer's prior. It is a force, and so has no stiffness in the belief. The batch without such closures gives 4.4 too | open |
| 9102761, 9400011 | 11.8, 6.1 mm; 1.0, 0.07 | The tags' joint sigmas are up to 0.6% from the batch's, either way, however fine the rounding. What is left is that a term is linearised once, at its own fit | **fixed**, as below |

A level is about five sigmas times a correlation, so the last two leave it unknown by up to a tenth of a sigma. They have been seen over a millimetre only on the cautious side, but nothing makes that so.
Of 13,061 levels in 85 fresh schedules, the lowest was 0.027 mm under the batch's, and the highest 0.55 mm over 1.5 times it.
I tried to build two worlds that differ only in the sigma of a closure with no force. Every closure that moved a level by over 0.3 mm was promoted, so that proves no limit.

### A loose tag inside a term's tree

Seed 82100 has one robot and 82 measurements. A tag with three sightings is surveyed 20 cm from where they put it, and the term's tree measures the next tag from that one. With the surveys moved onto the term's own fit,
the level fell from 4.3 to 0.5 mm, against the batch's 0.7. In 9102761 it fell from 11.7 to the batch's 6.1. So the level was true of the robot's mean: under a fault that passes, that moved by 10 mm, and the batch's by 0.1.

| tried | 82100, 9102761, 9400011, in mm (batch: 0.7, 6.1, 0.07) | bytes of 8 robots in `levels` |
| --- | --- | --- |
| as it was | 4.3, 11.7, 1.0 | 1.48 MB |
| eight more bits; or the pose's gains at the term's own fit | the first two are as they were | |
| every tag that is looser than 5 cm is a leaf | 0.8, 5.9, 1.0 | 1.68 MB, and 1.98 at 3 cm. Its low triangles keep more path raw. I first blamed the joints, wrongly |
| edges weighed by their ends' variances, if that tree bends far less | no gain in 9102761 | 1.42 MB |
| **the loosest tags are leaves, if that tree bends the others a quarter as much** | 0.8, 6.1, passes | 1.42 MB, with 356 raw records for 337 |

The bend is the χ² that a loose tag's move of one sigma puts on the other tags. Counting its own share hid all difference between the trees. The rule changed 19 of 314 trees in `levels`, for 0.8% of the CPU,
and none of 307 in `underfold`, for 0.2%. Each is one seed.

In space that rule kept sound path raw. Pieces with bends of 1.1e-5 and 4.4e-5 got trees whose error in the turn was 1.1 to 3.5 times what `is_faithful` allows, where the shortest tree had 0.2 to 0.4.
So in space a bend under 1e-4 is now left alone. That figure only lies between those cases and the 5.4e-4 of 9102761, whose new tree is refused too (1.2, for 0.7): that seed passes because its piece stays raw.
Choosing the tree by `is_faithful`'s own measure would mend the kind, and has not been tried.

Seed 80130 was left open, at 5.5 mm where 5.0 is allowed, and [has since been mended](bugs/bug-level-a-little-low.md). A closure's stiffness would need the gains of the peer's pose, which no robot but that peer has.
Seed 9930011 seems to be of that kind, and errs on the unsafe side: 1.8 mm, where the batch has 3.9. Two closures are forces within four steps of its pose, and only one prior's move is far off.
It passes with the old trees, and I have not shown that this is by timing alone.

## What it costs

Nothing is computed until a planner asks. `python -m benchmarks.protection` has 7,500 tags and 900 anchors: a belief takes 115 ms, its first level 4.6 ms, and then 1, 24 and 200 tags take 2.2, 11 and 80 ms.
On a robot's disk from minute 15 of `underfold` (7,387 tags, 522 anchors in use), with the belief at hand:

| query | without, ms | with, ms |
| --- | --- | --- |
| `relative` | 1.0 | 1.6 |
| `nearby`, 19 tags | 2.7 | 6.5 |
| `nearby`, 269 tags | 21 | 65 |
| `joint`, 200 tags | 35 | 67 |

## What the audit excuses

| | before | now |
| --- | --- | --- |
| a miss, with a false anchor in use | one place in a hundred, anywhere and by any amount; and the search skipped its planners' views | each place by the level of the anchors that the truth calls false |
| a true anchor that is rejected | if the true ones were no majority among those that measurements connect | if it lies within such a level, and the true ones so lost are no more than the false |
| wide error bars | if as many were rejected there as used | the same, or if a rejected one costs under 16 in χ² more than one that is used |

Going by the level of *all* anchors was not chosen: it is null for most of a clean mine, and would excuse any miss there. The level alone can't replace the count for wide error bars, since two against two is a tie
that no single fault explains. The tie by χ² was added because the robots cover near ties. In 300 drives with one false survey among one to five, the audit called 9 inflated without it, and none with it.

**Left as it was.** A false sighting, step or closure in use still excuses one place in a hundred, as does anything false in a streamed audit. Where a drive has only two surveys and they disagree, the robot rejects both,
and an audit with a truth blames it for the true one (26 of those 300).

## One group, one map

Each answer was held only to the batch over its own evidence. So two robots that rejected different measurements passed, with maps 0.64 m apart. Members that include the same measurements must now reject the same.
That needs no distances, which a streamed audit doesn't have at hand: equal evidence and 1 cm each leave them 2 cm apart at most.
