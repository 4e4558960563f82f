# A peer's `start` is in the evidence with no age

**Found by** a tester, a model.

**How it showed.** On real processes. A vehicle opens with a `start`, and dies 5 s later, before it has shared any path. Its peer's evidence has that `seq`, but
`peer_age_s` is null, which means that no peer measurement is in use, and `peer_ages_s` lacks the vehicle. If it lives to share its path, both are given.

**Cause,** by reading. `_newest` in `evidence/evidence.py` dates a peer only by the accounts in `dated`, and that of a `start`, which claims nothing, is not among them.

**Fix.** A `start` is dated by its record, as any other lone measurement is.

**Test.** `test_a_peer_of_whom_only_a_start_is_in_the_evidence_has_an_age` in `tests/engines/clustered/fleet/test_recorded_finds.py`.
