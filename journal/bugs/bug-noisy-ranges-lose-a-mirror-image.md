# Noisy ranges left a tag at its mirror image, uncovered

**Found by** a tester, a model, on real processes. [The cover for noisy lone sightings](bug-noisy-lone-sightings.md) caused it.

**How it showed.** With ranges four times noisier than stated, 4 of 23 drives had a tag 17 to 38 sigma off.

**Cause.** The claims were judged at their true noise, so the gate's scale was 1. Mirror images were then compared by that scale, on the claims as stated.

**Fix.** Their tie allows for the true variance. All 23 are within 2.4 sigma. Linkages and tilts use the same scale, and were not checked.

**Tests.** `test_noisy_ranges_cover_both_mirror_images` and `test_a_mirror_image_ties_at_the_noise_that_the_ranges_show`.
