# A light edge lost its measured rotation, and a file of closures was refused

**Found by** a tester of files, a model. Both came of this release's own fixes to the readers.

**How it showed.** With identity information on the steps and a tenth of it on the closures, `map.g2o` was 61 mm and 27 mrad from the file's
optimum, with exit 0. And a folder with two closures in a row, 0 to 40 and 40 to 80, in a file of their own was refused for shared ids.

**Causes.** A rotation with a sigma beyond π was a dummy, and gave way to dead reckoning. But many files' weights have no units. And any
two edges in a row were taken for a robot's path.

**Fix.** A rotation that has a weight is a dummy only if that is also under a tenth of its position's, and under a thousandth of a step's. For a prior
either will do. A file is no path if it only joins poses that other files have, and mostly by edges far shorter than the way driven between them.

**What failed.** The next tester broke both first tries within 20 minutes. A limit that fell with the path's length believed RTAB-Map's dummies again, 17 mm
off. And with no look at the edges' lengths, a second robot that kept every fifth frame became closures of the first.

**Cost.** None. **Left.** Two robots' files that share only their first id are taken to start at one pose, which is an expected failure.

**Test.** `tests/formats/test_light_weights.py`.
