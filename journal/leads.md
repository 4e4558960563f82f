# Leads that have no test

Testers and fixers, all models, saw these once, or could not repeat them, or found them by reading. Bugs that repeat are among the known issues.

| lead | what is known |
| --- | --- |
| search seed 4400238 takes about 3 minutes of CPU | it breaks no promise |
| a pin that only a robot's second life knew may be lost | by reading: if its lives have no common pin after it |
| over 8 hours the least sigma fell to 0.9998 of the batch's | [not traced](bugs/bug-growth-over-a-shift.md) |
| the audit's variances along unused 3D axes | unreliable [if it streams, or beside a lone compass](bugs/bug-audit-on-unused-axes.md) |
| with odometry that is rough on one axis, one misread id was kept, at 1,244 sigma | on one input, in 0.4.1 too; [not traced](bugs/bug-misread-by-a-sharp-sensor.md) |
| in 3D, tags 15 cm apart lost 11 true sightings | the same |
| with compass priors alone, a sigma was 0.983 of the batch's | the same |
| a plain restart moved a settled pose by 0.45 mm, near a pin and after an old disk | seen once; 27 aimed tries did not repeat it |
| in 3D, with surveys of plan or height alone of which two are wrong, a true one is rejected | a conflict is listed, and sigmas are 95,000 times the batch's; 2 runs of one input |
| a tag on a moving vehicle is listed as a conflict, and not `disputed` | seen once |
| pose ids that are nanosecond stamps get a sixth shift refused as too high | seen once |
| with a gyro of 80 mrad a step and 1% misread ids, a kept misread left a tag 200 sigma off | 1 of 2 seeds; 0.4.1 keeps 4 misreads there |
| odometry with a heading sigma of 1,000 had 352 good sightings rejected, and did not settle | one run |
| in a catch-up, a local frame was not named after its smallest pose | seen once by each of two testers; 5 reruns did not repeat it |
| search seed 9103758 has 12 of 14 positions inside their ellipses, and misses by 3 sigma | 0.4.2 fails it too. It may be an unlucky draw in so small a map |
| an outcast life may share its 16-bit name with a healthy life of the same robot | by reading: once in 65,280 pairs |
| among hundreds of promoted closures, rounds of drags may swing until their limit | [seen once, after a false start](dragged-closures.md) |
