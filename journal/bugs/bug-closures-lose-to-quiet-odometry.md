# True closures lost to odometry that stated far too little noise

**Found by** a tester, a model, on real processes.

**How it showed.** With no tags and a fifteenth of the true sigmas, 3 of 12 true closures were rejected, and poses were 9 sigma off.

**Cause.** The steps jitter at 200 times their variance, but that counted only among tags, which can tell it from a rough floor.

**Fix.** A raw piece with no tags states its jitter. If two claims fail, the judge tries it as noise, and takes that if it saves two. Poses are within 2 sigma.
Three laps that state a tenth or a twentieth of their noise used to end in a conflict, at 46, 26 and 31 times the batch's sigma. They now reject nothing, at 12, 11 and 25 times.

**Test.** `test_closures_show_that_odometry_states_far_too_little_noise`.
