# One false sighting before an untagged tunnel gives poses a sigma of 75 m

**Found by** a tester, a model, on real processes. It came with the cover of the steps beside a slip.

**How it showed.** A robot with sound wheels left its last tag behind, and drove on for 55 m. Its last sighting was 40 cm too long, and was rightly rejected.
`/v1/poses` then gave sigmas of up to 75 m, and the status listed no conflict. The earlier code gave 0.48 m, and so did the new code if the false sighting was the last but one.

**Cause.** By a reading of `sensors/screening/slipping.py`, one rejected sighting at the end of a track counts as a witness of a slip.
The steps around it are suspect until a tag clears them, and with no further tag that is all of them.

**Open.** `test_a_false_last_sighting_widens_no_blind_path` in `tests/verdicts/test_covers_that_overreach.py` is an expected failure.
