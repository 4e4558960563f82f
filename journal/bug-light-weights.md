# A light edge lost its measured rotation, and a file of closures was refused

**Found by** a tester of files, a model. Both came of this release's own fixes to the readers.

**How it showed.** With identity information on the steps and a tenth of it on the closures, `map.g2o` was 61 mm and 27 mrad from the file's
optimum, with exit 0. And a folder with two closures in a row, 0 to 40 and 40 to 80, in a file of their own was refused for shared ids.

**Causes.** A rotation with a sigma beyond π was a dummy, and gave way to dead reckoning. But many files' weights have no units. And any
two edges in a row were taken for a robot's path.

**Fix.** A rotation that has a weight is a dummy only if that is also nothing beside the file's steps: a thousandth of one step's for a prior,
and of the whole path's for an edge. A file that only joins poses which other files have is no path.

**Cost.** None. **Left.** Two robots' files that share only their first id are taken to start at one pose, which is an expected failure.

**Test.** `tests/formats/test_light_weights.py`.
