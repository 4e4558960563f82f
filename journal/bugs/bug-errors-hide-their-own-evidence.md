# A sensor's error put the evidence for itself in doubt

**Found by** the generator of small fleets.

**How it showed.** Noisy wheels at 1 Hz left poses 7 to 8 sigma off, and a lag of five poses 17. The whole log showed each error clearly, but the robot had no estimate. With ranges alone or a look every 5 s, noisy wheels were 6 to 19 sigma off. A late camera's pose between rejected steps was 153 sigma off.

**Cause.** Screening had doubted the steps and sightings that the error spoilt, and fits left those out. Jitter counted only beside a fit. And a lag was left to the path around a pose, which a lone pose lacks.

**Fix.** A span is first fitted with them in, and that stands if the errors and the steps' own jitter leave no fault. Jitter counts wherever anything is sighted. A published lag covers every pose. All seven fleets are within 3 sigma.
At first a stuck step at the end of a fit passed for a lag, by 7 to 19 sigmas. So a step that has failed counts only with 16 on each side that have passed.
A slip just as the tags went out of view did too, in frozen schedule 15200035. So tags that were not rejected must also span it and the next two steps, and it must be no leap.

**Test.** `tests/verdicts/test_drawn_sensors.py`.
