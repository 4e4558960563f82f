# Noise that lasts disputes a sound tag

**Found by** a tester, a model, who tried [the cover for such noise](bug-noise-that-lasts.md). The code before that cover does the same.

**How it showed.** A robot stood for 20 s and then drove. Its sightings had the noise that they stated, with a correlation of 0.95 from look to look. A sound tag was disputed in 2 of 3 seeds.
In one, the worst place was 0.86 m off, against 0.13 m with independent noise. Two recordings of two robots lost 161 and 318 of about 3,300 true measurements.

**Cause.** It has not been traced. Only the error bars allow for noise that lasts, so the verdicts probably take a slow swing for a move.

**Open.** `test_noise_that_lasts_disputes_no_sound_tag` is an expected failure.
