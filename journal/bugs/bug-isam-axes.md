# An iSAM edge round a corner was 94 times too tight

**Found by** a later tester, a model.

**Cause.** iSAM states an edge's noise along other axes than a robot takes.

**Fix.** Its translation block is turned by the edge's rotation.

**A compromise.** Victoria Park is iSAM text with unequal noise in x and y, and its published optimum is GTSAM's, which takes
the other pose's axes. Its steps turn by at most 0.13 rad, which changes a sigma by at most a fifth. So a file in which no edge
turns by over 0.15 rad is read as before.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
