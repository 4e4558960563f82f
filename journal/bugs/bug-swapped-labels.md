# Two surveys with swapped labels were believed

**Found by** the fixer, a model, in a seeded sweep.

**How it showed.** They beat a true prior or a third survey, and turned the map round, by thousands of sigma. Where each tag had under ten sightings, those were all rejected.

**Cause.** Such surveys always agree on their distance, and two beat one. And each tag's sightings lay at the other's surveyed spot, so they looked misread.

**Fix.** A swap is one of the mistakes whose [other side is solved](../solving-the-other-side.md). At first we rejected both surveys, which [was wrong](bug-backward-prior-beats-two-surveys.md). And several sightings that agree are no misreadings of a tag that nobody has sighted. With two surveys and nothing else, no log can show a swap.

**Tests.** `test_two_surveys_whose_labels_are_swapped_tie_with_a_prior` and `test_a_few_sightings_refute_two_surveys`.
