# A surveyed tag that moved took its survey along, and turned the map

**Found by** a tester of false measurements, a model.

**How it showed.** With two surveys and no prior, one surveyed tag was knocked 1 m across the line between them. It was disputed, but every other tag was up to
3 m and 91 sigma off, with no conflict. Our own test then showed that with a third survey, that true one was rejected.

**Cause.** A survey names a tag, and the tag's id goes to the place with more sightings. Nothing asked whether the survey meant the other.

**Fix.** A survey of a tag in two places gives way to any prior or survey that would pass without it (`prefer_fresh_surveys` in `outliers/hypotheses/voting.py`). If it stays, and
would fit the other place too, it is listed as a conflict, and error bars cover the turn (`unplaced_surveys` in `outliers/gating/strain.py`).

**What failed.** The first version took an amendment for a survey, since neither has an anchor, and stopped every robot at its start. No test in virtual time
showed that; the tester's script did.

**Cost.** While such a survey is in and another fails, every selection is cold.

**Test.** `tests/engines/clustered/fleet/test_near_tags.py`.
