# Leads that have no test

Testers and fixers, all models, saw these once, or could not repeat them, or found them by reading. Bugs that repeat are in the README.

| lead | what is known |
| --- | --- |
| over a floor tag, with range and bearing correlated at 0.99999, a fit can swing between points 2.4 cm apart | [1 of 40 drives](bug-correlated-sightings.md) |
| search seeds 4400022 and 13000899 miss the truth | a false survey or prior has nothing against it, [as in 5335](bug-unsighted-wrong-survey.md). The search excuses one such place in 100, and these maps are smaller |
| search seed 4400238 takes about 3 minutes of CPU | it breaks no promise |
| a neighbour's copies of sealed terms are sent once | by reading: they are lost if that neighbour is gone too |
| a pin that only a robot's second life knew may be lost | by reading: if its lives have no common pin after it |
| over 8 hours the least sigma fell to 0.9998 of the batch's | [not traced](bug-growth-over-a-shift.md) |
| the audit's variances along unused 3D axes | unreliable [if it streams, or beside a lone compass](bug-audit-on-unused-axes.md) |
| with odometry that is rough on one axis, one misread id was kept, at 1,244 sigma | on one input, in 0.4.1 too; [not traced](bug-misread-by-a-sharp-sensor.md) |
