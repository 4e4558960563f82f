# A file of closures was refused for shared ids

**Found by** a tester of files, a model. It had two in a row, 0 to 40 and 40 to 80.

**Cause.** Since the fix for shared ids, any two edges in a row were taken for a robot's path.

**Fix.** A file is no path if it only joins poses that other files have, and mostly by edges far shorter than the way driven between them.

**What failed.** With no look at the edges' lengths, a second robot that kept every fifth frame became closures of the first.

**Test.** `tests/formats/test_light_weights.py`. **Cost.** None.
