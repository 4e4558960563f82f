# `/v1/pose` is quick only where that is known to be safe

## The problem

The call [never waited](where-is-everyone.md). It reckoned from the last solve, widened for the contradictions that it knew how to find, and ignored the rest.
Testers found a dozen things that it ignored, and each left it 5 to 140 sigma off. Its covers were also far too wide beside misread tags.
The missing rule was that anything not known to be harmless waits for a solve.

## The options

| option | why it was or wasn't taken |
| --- | --- |
| more cross-checks | Reasoned only. Each is a second, cruder judge, and the list of things that can overturn a solve has no end |
| solve for every call | Reasoned only. No loop at 20 Hz could use it, even on a robot that is alone |
| pass over peers' sums if the pose's anchors check each other | Reasoned only. It would keep a large fleet quick. But a moved tag, or two false surveys that agree, would still be overturned unseen |
| pass over an increment that ties no new tag to its sum | Reasoned only, and the best next step. A custodian refuses a term that disagrees with its sum. But the front would have to decode sums, and it is unproved beside disputes, needs and noise scales |
| **a list of harmless measurements; all evidence from peers waits** | Built |

A fix now carries the nearest 32 tags as seen from its pose, so a sighting is gated against a relative covariance, and not against two marginals that share most of their error.
Each tag's places since are split in every way into earlier and later ones, so a slow drift shows. The gate lets one sound test in 10,000 fail.
Fixes are made only when the pose is asked for, so an unasked robot no longer works one out after each solve.

A later fix changes the answer. Counting that as a version would let a query wake every pulse, so the front keeps the first pose that it gave under each version instead.

## What the seeded test found, and my wrong guesses

`test_every_route.py` posts mixed logs, and holds each answer against a full solve. The old code failed 98 checks on the one seed that it was given.

- I expected a conflict's cover to be carried along like any covariance. It fell to 0.91 of a solve's sigma within a step, and to 0.48 where a solve went on to doubt a spin. So nothing is reckoned while there is a conflict.
- Seed 23 was 66 sigma off. Sightings that agreed with the map outvoted an anonymous track of the same tag, and the solve changed sides. Such tags now wait too.
- I took `pose_ignores_late_sightings` for the reckoner's fault. Once the call waited, it was still 24 sigma off, and [so was the full solve](bugs/bug-untested-steps-of-a-spin.md).

**What is left.** A solve's verdict can change on measurements that each pass the gate. For up to three poses in that spin, the quick pose was in the mine with a sigma of 0.3 m, which held the truth,
while a new solve gave 0.33 m and then a local frame.

## The cost

`python -m benchmarks.pose_waits` gave these. Each is one run on three cores of a busy machine, so the tails are rough.

| | `underfold` | `deep` |
| --- | --- | --- |
| 3 real robots for 22 s, before: median and p99, ms | 1.7, 7.6 | 1.8, 6.2 |
| after | 1.4, 57 | 1.4, 178 |
| calls that took over 50 ms, before and after | 0, 1.1% | 0, 1.4% |
| 4 virtual robots for 40 s: calls that wait | 2.1% | 2.4% |
| sigma over a full solve's: median and p99 | 1.21, 1.76 | 1.06, 2.16 |
| with 0.3% of tags misread, when 2.4% wait | 1.22, 1.76 | not run |

So the aim of 1% is missed. Nearly all of those waits are for sums and peers' records.
All evidence from a peer makes the next call wait. Among hundreds of working robots there is always some, so nearly every call will wait for a solve and as long a rest:
about 0.6 s at 7,500 tags, by the 0.3 s that such a solve takes. That was not measured.

## Far conflicts, and news that only tightens the map

**Problem.** A real disk from hour 4 of 400 robots lists one conflict, between two robots far away. Its robot gave 0.6 poses a second, as would every robot that held that map.
And with 27 increments a second, the rule above makes every call in a large fleet wait, and keeps the robot solving for half its time.

**A conflict now counts only where it is felt.** The fix asks the engine how much the covers of all rivals add at the pose, and at each tag around it. Under 5% of the pose's variance, neither side can move the pose by more than 0.4 sigma,
so it doesn't matter if a sighting tips the tie. One that names any of the robot's last 512 measurements always counts, since a solve may go on to doubt the steps after it.
On that disk, and on one of an overloaded fleet, the conflict is not felt. My first test failed since "around it" meant the nearest 32 tags, which in a small map were all of them. They now end at 200 m.

**Peers' news may wait for 10 s, where the pose is checked.** The earlier objection was that a moved tag, or two false surveys that agree, would be overturned unseen. That is still so, for those seconds, and the answer says `unsolved_news`.
What changed my mind was the scale. That news has already been on its way for 18 s at the median and 42 s at the 99th percentile, so the pose is the one that the robot would rightly have given a moment earlier.
A steady caller's next fix comes after ten times the solve's time, and at most 5 s. The cases that testers had found all still wait, by one of these rules:

| news | why it waits |
| --- | --- |
| any, if the pose's protection level is over 1 m or unbounded | one false prior, survey or step could be all that holds it. Along a real robot's 15 minutes the level was 0.03 to 0.35 m |
| any, with no tags around the pose | closures then shape the map |
| a prior or a survey, anywhere | it may outvote others |
| a raw piece or measurement that names the robot, or a tag around it | whatever disagrees with a sum stays raw, so this is how a move or a slip shows |
| a record of any kind that is not known to be tame, and over 256 raw ones | as before |

Sums, terms and conditionals pass unread, and the front decodes a raw record only when the pose is asked for.

| virtual robots, 600 calls | calls that wait, before | after |
| --- | --- | --- |
| 8, on two seeds | 3.5% (one seed) | 0.2 and 0.3% |
| 16 | not run | 0.2% |

As a check, eight robots ran `outliers`, `levels`, `tight-closures` and `lost-start` on four fresh seeds each, with 500 calls at 10 Hz. Each of the 572 answers that lacked news was held against a full solve.
None was 4 sigma off or 5% too narrow. In those runs 1% of the calls waited, and 3% with a lost start.

**Not built then: `/v1/nearby` and `/v1/relative` without a solve,** which [came later](planners-without-a-solve.md). The fix has the tags as seen from its pose, and their protection levels would stay valid under dead reckoning. But a gyro bias of 0.1°/s for 5 s is 0.44 m at 50 m, where a solve gives centimetres.
So it needs a filter over the pose and the tags. A trial of one took 1.2 ms, within 1 mm of a solve, in 2D and for sound sensors only. Its protection levels fell to 0.81 of the solve's.
