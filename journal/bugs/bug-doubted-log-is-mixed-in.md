# A robot that doubted its log still answered from it

**Found by** the fault search, `--aim used-ids --seed 2001`. A newcomer had heard the first vehicle's marks, and had yet to catch up. Its poses were 3.6 m from the batch by either log.

**Cause.** A robot gives up its log only once it is in sync, since the rival may have been cast out. Until then it shared nothing, but its beliefs hung its path from the rival's evidence.

**Fix.** While in doubt it solves as a robot with no log would, and says so.

**Test.** `tests/virtual/test_used_ids_search.py`.
