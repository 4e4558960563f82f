# A bias that was found late left earlier sums uncovered

**Found by** a tester, a model, on real processes.

**How it showed.** At 3 m/s and 5 poses a second, the status had the right bias, yet tags were 7.5 sigma and 11 m off.

**Cause.** The first terms stated −0.09, 0.11 and 0.33 sigmas a step, for a true 0.70, and a term never changes. The error that was left over lay along the tunnel, where the cover of a turn is thin.

**Fix.** The owner publishes the bias that its first terms left unstated (`sensors/hindsight.py`). The tags are within 2 sigma. See [the design](../weight-of-evidence.md).

**Test.** `test_a_gyros_bias_that_is_found_late_is_covered_in_earlier_sums`.
