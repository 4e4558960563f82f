# A false second survey made the whole map a thousand times too wide

**Found by** a tester, a model, on real processes. It came with the trials of unchecked anchors, and was never released.

**How it showed.** A prior and a survey agreed, and a second survey of that tag was 30 cm off. It was rejected, but as a conflict,
and the median sigma was 19 m. The earlier code gave 19 mm.

**Cause.** The trial without the prior seems to have let the false survey in at no cost. So the two sides looked even, and error bars covered a full swing about the tag.

**Fix.** The second survey now loses to the two that agree, with no conflict. `test_a_false_second_survey_loses_to_the_first_and_a_prior` shows it.
