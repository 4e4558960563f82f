# X9: a JRL file with two clocks replayed for 54 years

**Found by** the tester of files, a model. It said "replaying: 0 of 1699999239 s".

**Cause.** Only recordings had their clocks checked.

**Fix.** Any data set with a day's gap is refused, naming both sides.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
