# W14: numbers with no weight were taken for measurements

**Found by** the tester of files, a model. Compass priors, with zeros for the position and its information, outvoted the `FIX`
and put the map 5.8 km off. Satellite fixes written as pose priors with a dummy heading gave 0.75 of the right sigmas. Both with exit 0.

**Cause.** A robot needs definite information, so zero became a sigma of 1 km, and the dummy a measurement. A robot's residual
is the logarithm of the whole pose, so a heading that is half a turn off also stretches the position's error.

**Fix.** A prior with no weight on its rotation is a prior on a position, which is exact. Every other dummy gives way to a guess, by dead reckoning along the edges
that have weight, moved rigidly onto the priors. The weak directions of all priors together weigh as one of 1 km. If they leave the map free, the first pose holds it there.

**Wrong guesses.** I took any rotation with a sigma beyond π for a dummy. A tenth of `parking-garage`'s edges are that blind about
one axis, and state real values. I also gave weak directions a sigma of 16 km, and a robot that had only heights so far then
lost digits: 0.98 of the batch's sigma.

**Test.** `tests/formats/test_dummies.py` solves each file with true values and with dummies, and compares. **Cost.** None for files without dummies. Every public set gives the same measurements as before, by checksum.
