# A true survey could lose with no conflict, and a conflict's cover could fall short

**Found by** testers, models, on real processes and in seeded mines.

**How it showed.** A prior that was 1 m wrong beat the survey of a tag with two sightings, and tags were 45 sigma off. In small mines a false survey missed by up to 1,018 sigma, and listed conflicts by 6 to 16.

**Cause.** Only the contest of rivals listed ties, and a survey can lose at three other stages. A cover was a linear move, which says little about a map that has lost what holds it.

**Fix.** [The other side is solved](../solving-the-other-side.md).

**Tests.** `test_a_false_prior_against_a_glimpsed_survey_is_covered`, `test_error_bars_cover_a_false_survey_that_beats_a_true` and `tests/outliers/test_silent_losses.py`.
