# Noisy ranges leave a mirror image uncovered

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** With ranges alone, four times noisier than stated, a tag settled at its mirror image, 5.5 m and 34 sigma off. In virtual time 4 of 23 seeds were 17 to 38 sigma off. At b786befa the worst was 5.0.

**Cause.** Claims are judged at their true noise and then restated, so the selection's scale is 1 while its χ² is at the stated noise. `mirrors._Sides` takes its tie from that scale.

**Fix.** None yet. In a trial, scaling the tie by the largest of the correction's `variances` brought those four seeds under 2 sigma.

**Test.** `test_noisy_ranges_cover_both_mirror_images`.
