# W15: a precise prior was dropped as a repeat of a rough one

**Found by** the maps' tester, a model.

**How it showed.** Two priors had one value, with 5 m and then 2 cm. The second was rejected, and error bars were 275 times the batch's.

**Cause.** `outliers/structure/repeats.py` compared values, and not noise.

**Fix.** It compares sigmas too. Between a measurement and its reverse it compares their volume, which turning round leaves alone.

**Cost.** None measured.

**Test.** `tests/outliers/test_refined_priors.py`.
