# Honest ranges under zero were rejected

**Found by** the tester of plain use, a model.

**How it showed.** A robot passes within 10 cm of a tag, with a range sigma of 10 cm. Each range that noise made negative was rejected.

**Cause.** A range of zero is what some sensors give for no echo. It was told from noise by the track's median range, which is metres even if the robot drives over the tag.

**Fix.** The sightings before and after, less the distance driven since, say how near the tag may be. The range is rejected only if it is ten sigmas under that too. No cost.

**Test.** `test_honest_ranges_under_zero_are_kept_and_one_of_zero_from_afar_is_not`.
