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
