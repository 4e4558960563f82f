# A light edge lost its measured rotation

**Found by** a tester of files, a model. With identity information on the steps and a tenth of it on the closures, `map.g2o` was 61 mm and 27 mrad from the file's
optimum, with exit 0.

**Cause.** Since the fix for dummies, a rotation with a sigma beyond π gave way to dead reckoning. But many files' weights have no units.

**Fix.** A rotation that has a weight is a dummy only if that is also under a tenth of its position's, and under a thousandth of a step's. For a prior
either will do.

**What failed.** A limit that fell with the path's length believed RTAB-Map's dummies again, 17 mm off. The next tester showed that within 20 minutes.

**Test.** `tests/formats/test_light_weights.py`. **Cost.** None.
