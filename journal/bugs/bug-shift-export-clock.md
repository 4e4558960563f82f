# R1: after a further shift, TUM stamps began at 0

**Found by** the tester of real use, a model.

**Cause.** No shift's clock was kept.

**Fix.** Each shift's offset is, and a pose's `seq` says which applies. Shifts that 0.3.0 shelved have no clock on record, so their stamps stay as they were.

**Test.** `tests/fleet/test_next_shift.py`. **Cost.** None.
