# W8: a twin tag got a true step rejected

**Found by** the tester of real use, a model.

**How it showed.** A robot rejected a true step and a true survey, a third tag was 17 m off, and 50 poses were missing.

**Cause.** A tag came into view for the last four poses of a log, and its twin had been seen 30 m earlier. Screening tried to part only the track
that the residuals pointed at, and never a part so short. In a fit bent by 30 m they pointed elsewhere. Releasing a step helped most, though it
left a huge χ², so the step was rejected as sure. With the path cut, the twin's id joined its second half to the wrong place.

**Fix.** Before a step is blamed, every track with sightings on both sides of it is parted there in turn (`_by_gap` in `sensors/screening/screening.py`).

**Cost.** A few more fits, only when a step is suspected.

**Test.** `test_a_twin_that_comes_into_view_for_a_moment_gets_no_step_blamed`, in `tests/engines/clustered/fleet/test_misreads.py`.
