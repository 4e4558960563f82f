# R4: a gzipped set lost its truth

**Found by** the tester of real use, a model.

**Cause.** The run's copy looked for `NAME.g2o_nodes_groundTruth.dat`.

**Fix.** `.gz` is taken off first.

**Test.** `tests/fleet/test_resuming.py`. **Cost.** None.
