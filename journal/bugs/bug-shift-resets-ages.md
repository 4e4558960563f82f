# W24: a further shift put `peer_age_s` back at 0

**Found by** the operator's tester, a model.

**Cause.** A fast shift's clock ends ahead of the wall's, and the next start forgot by how much.

**Fix.** The lead is kept, and never falls.

**Test.** `tests/fleet/test_next_shift.py`. **Cost.** Each fast further shift puts the robots' time of day further ahead of the wall clock. Only a robot that is later run alone, on such a disk, shows it.
