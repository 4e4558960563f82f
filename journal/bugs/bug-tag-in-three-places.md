# A disputed tag's error bar missed its third place

**Found by** the tester of plain use, a model.

**How it showed.** One id was on three tags in view together. It was disputed, but the third place was 27 to 62 sigma off. A tag that moved twice could go undisputed.

**Cause.** The second place was the median of all the tag's rejected sightings. That finds one place at most, and may lie at none.

**Fix.** The spot with the most sightings is taken first, and the search goes on among the rest (`Resolution._spots`).

**Cost.** Up to 64 distances for each rejected sighting of a tag that has ten or more. It was not timed.

**Test.** `test_three_tags_with_one_id_in_view_together_are_all_covered`. The tester's `three` and `twice` hold on real processes.
