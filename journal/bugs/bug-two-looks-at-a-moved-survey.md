# A surveyed tag's move went unseen, and left it 47 sigma off

**Found by** the sweep of small fleets, at seed 100126.

**Cause.** Each of two sums had one look at the new place, and passed its test. In fleets like it, a term had more often averaged the two places.

**Fix.** [A cut at a lower gate, and a cover](../moves-since-a-survey.md). They halve the misses. [Tests of short tracks, and a cover for the bend](../nudged-tags.md), remove most of the rest.

**Tests.** `test_a_surveyed_tag_covers_a_move_that_few_looks_show` and `test_and_one_that_two_sums_show_by_a_look_each`. `test_and_one_that_a_sum_hides` has the bend.
