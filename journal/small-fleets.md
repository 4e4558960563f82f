# Small fleets drawn from a seed

**The problem.** The verdicts were right for the sensors that they were tuned on. A script that passes says little about its neighbours, so a family is closed only by its rate.

**What was built.** `tests/verdicts/drawn` draws a fleet's rates, speed, camera and form of log, and one of 17 mistakes or none. A fleet fails if a tag, a pose or a planner's answer is over 6 sigma from the truth.

**Which mistakes the logs can show.** A list of sizes would be one more set of thresholds. So the same fleet is made again with no noise, and solved whole. If that leaves a χ² under 36, the mistake is hidden.
That is too strict in one known case: a lone robot's wrong tag size shows, but nothing says whether its camera or its wheels are wrong.

**Rates so far.** At 5d4befb8, 24 of the seeds 1000 to 1135 failed. Eleven missed the truth, and 13 took over 60 s of CPU, mostly with keyframes.

No fix had seen the seeds 200000 to 200139. One had not finished at f97173c0, so these figures are of 139, on busy cores.

| | 0.5.0 | f97173c0 |
| --- | --- | --- |
| missed the truth | 13: 4 spins, 3 stands, 3 moved tags, 2 late cameras and a tag size | 1: a late camera, by 7.7 sigma (200131) |
| did not settle | 1 | 0 |
| took over 60 s of CPU, and so were not judged | 11 | 20 |
| places inside their 95% ellipses | 94.3% | 97.2% |

So wrong answers have become rare, but slow fleets commoner, and those may hide more. Two of the newly slow ones were tried at b786befa, before [the tests of lone sightings](lone-sightings.md), and took 55 s and over 60 there.

No fix had seen the seeds 310300 to 310379 either. At 8e62f80e their ellipses held 96.8% of places, two missed the truth, by 8.3 and 9.0 sigma, and two took over 60 s. Those four fail likewise at 0f49ca9e, where the other fleets were not run.
A fifth did not settle, and passes since a longer contest of rivals was undone.

**A wrong guess.** We expected 3 s a fleet, and the first run gave nothing in five minutes. A fleet takes about 10 to 20 s, since keyframes and ranges stay raw. So 3,000 seeds need some 12 core-hours.
