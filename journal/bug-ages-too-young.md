# W24 and N5: `peer_age_s` fell with no new evidence

**Found by** the tester of faults and load, and the reader of the code, both models.

**How it showed.** 10 s where 44 s was right, after a wiped peer was fed again out of range. And 0.0 after 300 s cut off, when a peer's clock had been an hour ahead for 2 s.

**Cause.** The highest time in any record or sum won. A second life stamps the time of the second post, and a sum keeps its highest for good.

**Fix** (`ages.py`). A peer's time stays where it was while the count of its measurements in use does, across restarts too. And no age is less than the time since that peer's evidence last changed here, by the robot's own steady clock.

**Not built.** Taking the time of the part with the highest `seq`. It needs no memory, but fails when that very part is the one issued again.

**Left.** A robot that never solved for the first life's records can't know. A peer's clock that is behind, or a few seconds ahead, still shifts its age, and no clock-free cure exists for what was
relayed. After a restart the lower bound counts from the start.

**Tests.** The two on ages in `tests/engines/clustered/fleet/test_settled.py`.
