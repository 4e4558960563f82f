# An inclinometer's offset that one survey showed was not covered

**Found by** a tester, a model, on real processes.

**How it showed.** With 15 mrad of roll, the one survey on the other wall was rejected, and the truth was 7.4 sigma off.

**Cause.** A lean had to show without any one survey, since that one may be false.

**Fix.** The survey is still rejected, but error bars cover the lean that would fit it. The truth is within 2.5 sigma.

**Test.** `test_an_offset_of_roll_that_only_one_survey_shows_is_covered`.
