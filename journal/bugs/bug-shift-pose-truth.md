# R1: after a further shift, pages showed pose errors of 108 m

**Found by** the tester of real use, a model.

**Cause.** Renumbered ids were looked up in the day's own truth.

**Fix.** The further shift takes its offset off.

**Test.** `tests/fleet/test_next_shift.py`. **Cost.** None.
