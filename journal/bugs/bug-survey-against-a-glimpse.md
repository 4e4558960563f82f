# Seed 5512009: a wrong survey beat the only sighting of its tag, with no conflict

**Found by** the fault search. The tag was 485 sigma off.

**Cause.** A survey won a tie against lone sightings outright, since misread ids are commoner than wrong surveys. But a misreading lies at another tag's spot, which is tested by itself.

**Fix.** Any other tie is a conflict. The means still follow the survey, and error bars cover the sighting.

**Cost.** One garbage sighting of a tag that is surveyed, and otherwise unseen, widens that tag until it is sighted again.

**Test.** `tests/outliers/test_survey_against_a_glimpse.py`.
