# A tag size that is 2.5% wrong disputes most of a sound tunnel

**Found by** a tester, a model, on real processes.

**How it showed.** Two robots with priors drove one tunnel from its two ends, and one saw every tag 2.5% too far. The status gave that size rightly in `tag_sizes`.
But 16 and 18 of 23 tags were disputed in two runs, and most of the anonymous rows were the sound robot's. With a size that was 6% wrong, no tag was disputed.
In virtual time two of four seeds showed it, and in one of them the audit found the means 14 cm from the batch solution.

**Cause.** It is not traced. The test for a tag in two places seems to make no allowance for the size that has been found.

**Open.** `test_a_tag_size_that_is_found_disputes_no_sound_tags` in `tests/verdicts/test_late_and_odd_posts.py` is an expected failure.
