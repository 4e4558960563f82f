# A tag size that was 2.5% wrong disputed most of a sound tunnel

**Found by** a tester, a model, on real processes.

**How it showed.** Two robots drove one tunnel from its two ends. `tag_sizes` was right, but 16 to 19 of 23 tags were disputed.

**Cause.** Tags were left in two places on purpose if two sums differed in scale by over 1.8%, lest the strain move means by 1 cm. That figure was measured in 3D. In 2D it takes about twice as much.

**Fix.** In 2D the limit is 3.6%. On the test's seed, means go from 13.6 mm off the batch to 0.8 mm. Three more seeds, from −3.3 to 3.4%, are within 2 mm either way, and one keeps one dispute. This moves a limit, and the cause stays: sums have no higher orders. In 3D such tags are still disputed.

**Test.** `test_a_tag_size_that_is_found_disputes_no_sound_tags`.
