# After a restored backup, the audit of a further shift called true ages too old

**Found by** a tester of the operator's tools, a model: exit 1, for a `peer_age_s` of 32.7 s that was right.

**Cause.** The audit dates a measurement by its receipts, and has those of this shift only. What was fed again seemed to be new.

**Fix.** It is told how many of each log's measurements are of earlier shifts. Those have no earliest time, as for a robot that kept its disk.

**Test.** `test_what_is_fed_again_in_a_further_shift_is_as_old_as_it_was`. **Cost.** None.
