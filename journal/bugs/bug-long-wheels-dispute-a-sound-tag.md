# Wheels that are 2% long dispute a sound tag

**Found by** a tester, a model, on real processes. It came with the search for a moved tag by all its sightings together.

**How it showed.** One robot passed tags that were 12 m apart, with two looks a second, and nothing moved. A tag was disputed in two runs.
In virtual time 3 of 12 seeds showed it, against none with the earlier code. Where it was the last tag, the poses beyond had sigmas of up to 10 m, against 1.1 m before.

**Cause.** It is not traced. `moved_tags.py` seems to test the solution as stated, in which the scale's strain along one track looks like a move.

**Open.** `test_long_wheels_dispute_no_sound_tag` in `tests/verdicts/test_covers_that_overreach.py` is an expected failure.
