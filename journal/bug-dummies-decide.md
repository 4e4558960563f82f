# W14, and W23's reader: numbers with no weight, labelled keys and interleaved ids were misread

**Found by** the tester of files, a model; the fixes that collide and iSAM's axes by two later testers, also models.

**How it showed.** All with exit 0. Compass priors, with zeros for the position and its information, outvoted the `FIX`
and put the map 5.8 km off. Satellite fixes written as pose priors with a dummy heading gave 0.75 of the right sigmas. Three
robots under GTSAM's labelled keys were read as one path, so a false closure was trusted: 16 m off. Two robots with ids from
one counter had no odometry at all. A second day's position fixes reused the first day's made-up landmarks: 30 m off. An iSAM
edge round a corner was 94 times too tight.

**Cause.** A robot needs definite information, so zero became a sigma of 1 km, and the dummy a measurement. A robot's residual
is the logarithm of the whole pose, so a heading that is half a turn off also stretches the position's error. The rest were
conventions that the reader didn't know.

**Fix.**
- A prior with no weight on its rotation is a prior on a position, which is exact.
- Every other dummy gives way to a guess, by dead reckoning along the edges that have weight, moved rigidly onto the priors.
  The weak directions of all priors together weigh as one of 1 km. If they leave the map free, the first pose holds it there.
- A symbol's second byte names a robot too. Where neighbouring ids are mostly not joined, the paths are the fewest rising
  chains, by a matching, so the order of lines still changes nothing.
- Made-up landmarks take ids near 2⁵², from a checksum of the fixes.
- iSAM's translation block is turned by the edge's rotation.

**Test.** `tests/formats/test_dummies.py` solves each file with true values and with dummies, and compares.

**Cost.** None for files without dummies. Every public set gives the same measurements as before, by checksum.

**A compromise.** Victoria Park is iSAM text with unequal noise in x and y, and its published optimum is GTSAM's, which takes
the other pose's axes. Its steps turn by at most 0.13 rad, which changes a sigma by at most a fifth. So a file in which no edge
turns by over 0.15 rad is read as before.

**Wrong guesses.** I took any rotation with a sigma beyond π for a dummy. A tenth of `parking-garage`'s edges are that blind about
one axis, and state real values. I also gave weak directions a sigma of 16 km, and a robot that had only heights so far then
lost digits: 0.98 of the batch's sigma.
