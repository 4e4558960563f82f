# Noise that lasts was taken for noisy odometry

**Found by** a model, on further seeds of the test for [such noise](bug-lasting-noise-disputes-a-tag.md).

**How it showed.** In 2 of 18 drives the owner covered none of it. In one of those, a nearby tag was 7.1 sigma off.

**Cause.** The owner checks that the noise still lasts once the steps are loosened. Loose steps take up most of it, so what was left was too small to count. The fit was then dropped as faulty.

**Fix.** That second check asks only whether the residuals are still correlated.

**Test.** `test_it_is_not_taken_for_noisy_odometry`.
