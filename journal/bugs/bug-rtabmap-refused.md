# R5: RTAB-Map's exports were refused

**Found by** the tester of files, a model.

**Cause.** The reader knew neither `PARAMS_SE2OFFSET` nor `EDGE_SE3` with a quaternion.

**Fix.** Both are read.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
