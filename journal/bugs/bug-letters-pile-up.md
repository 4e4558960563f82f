# N13: letters piled up while a robot caught up

**Found by** the reader of the code, a model.

**Cause.** A restarted engine reads letters, and steps on none until it has caught up. Senders repeat theirs meanwhile.

**Fix.** It keeps the newest 10,000, as the front does. A letter may be lost in any case.

**Left.** A custodian still keeps every term that it has added, which is all that can bring a dead robot's part of a spoilt sum back. They grow with the shift, as the log does, and were not measured.

**Test.** The last in `tests/engines/clustered/fleet/test_forgotten_lives.py`.
