# Noise that lasts disputes a sound tag

**Found by** a tester, a model, who tried [the cover for such noise](bug-noise-that-lasts.md). The code before that cover does the same.

**How it showed.** A robot stood for 20 s and then drove. Its sightings had the noise that they stated, with a correlation of 0.95 from look to look. A sound tag was disputed in 2 of 3 seeds.
In one, the worst place was 0.86 m off, against 0.13 m with independent noise. Two recordings of two robots lost 161 and 318 of about 3,300 true measurements.

**Cause.** The judge first took the claims as stated. It inferred a gyro's bias from the slow swings, and then distrusted its second verdict for resting on that. The test for moves ignored the noise too.

**Fix.** Where owners state such noise, it is taken out before the first verdict, and the tests for errors and moves allow for it. Two of eight drives had disputed tags, and the same claims now dispute none.
The owner's screening is unchanged, and in one of the eight it rejected seven true steps.

**Test.** `test_noise_that_lasts_disputes_no_sound_tag`.
