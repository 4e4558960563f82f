# Among robots with tilts, one false prior took the true ones with it

**Found by** the test suite.

**How it showed.** One of three priors was 0.2 rad off in pitch, and all three were rejected.

**Cause.** The likely size of each error grew to whatever a fit showed. So an offset of 0.2 rad became credible, where the prior should have been blamed.

**Fix.** An inclinometer's likely offset no longer grows.

**Test.** `test_sound_tilts_are_kept_if_it_is_the_prior_that_is_false`.
