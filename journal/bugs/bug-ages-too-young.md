# W24 and N5: `peer_age_s` fell with no new evidence

**Found by** the tester of faults and load, and the reader of the code, both models.

**How it showed.** 10 s where 44 s was right, after a wiped peer was fed again out of range. And 0.0 after 300 s cut off, when a peer's clock had been an hour ahead for 2 s.

**Cause.** The highest time in any record or sum won. A second life stamps the time of the second post, and a sum keeps its highest for good.

**Fix** (`ages.py`). A peer's time is that of the part with its highest `seq` in use, and stays where it was until a higher one comes, across restarts too. And no age is less than the time since that peer's evidence last changed here, by the robot's own steady clock.

**The first fix** went by the *count* of measurements in use. A tester, a model, still saw ages 2 to 17 s too young. A first life shares a closure or a survey at once, and its path up to 17 s later. When the second life shares that path, the count grows, though nothing is newer.

**Left.** What a robot lost before it had shared anything later dates from its second post, since nothing else remembers it. A peer's clock that is behind, or a few seconds ahead, still shifts its age, and no clock-free cure exists for what was
relayed. After a restart the lower bound counts from the start.

**Tests.** The two on ages in `tests/engines/clustered/fleet/test_settled.py`, and the last of `test_two_lives.py` beside it.
