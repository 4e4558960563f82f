# A repeated survey did not count towards `peer_age_s`

**Found by** the operator's tester, a model.

**How it showed.** A fleet was stopped with path unshared, and its next shift began with the same survey. Peers used that survey, but dated its robot by yesterday's path. The audit exited 1.

**Cause.** A term that lists surveys as copies kept the time of its path alone.

**Fix.** It takes the time of the newest copy too. There is no cost.

**Test.** `tests/engines/clustered/test_dated_copies.py`.
