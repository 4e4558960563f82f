# Small fleets drawn from a seed

**The problem.** The verdicts were right for the sensors that they were tuned on. A script that passes says little about its neighbours, so a family is closed only by its rate.

**What was built.** `tests/verdicts/drawn` draws a fleet's rates, speed, camera and form of log, and one of 17 mistakes or none. A fleet fails if a tag, a pose or a planner's answer is over 6 sigma from the truth.

**Which mistakes the logs can show.** A list of sizes would be one more set of thresholds. So the same fleet is made again with no noise, and solved whole. If that leaves a χ² under 36, the mistake is hidden.
That is too strict in one known case: a lone robot's wrong tag size shows, but nothing says whether its camera or its wheels are wrong.

**Rates so far.** At 5d4befb8, 24 of the seeds 1000 to 1135 failed. Eleven missed the truth, and 13 took over 60 s of CPU, mostly with keyframes. No whole run has been made since the fixes, nor of 85dd155d.
Seeds from 100000 on have not been seen by any fix.

**A wrong guess.** We expected 3 s a fleet, and the first run gave nothing in five minutes. A fleet takes about 10 to 20 s, since keyframes and ranges stay raw. So 3,000 seeds need some 12 core-hours.
