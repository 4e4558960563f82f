# A wiped robot and its neighbours were settled on different evidence

**Found by** the fault search (seeds 8400061 and 12000759).

**Causes.** Both come from trusting a log that is shorter than what the robot had shared.

- A robot never preferred its own relics, since its log makes up for them. After a wipe that is not fed again it doesn't, and only its peers kept the pins that those had.
- On an old disk a life flooded a term, and met an earlier one with the same first `seq` and more path. It outbid that, as it does any rival whose span ends no later. But a term's span is only its first `seq`.

**Fix.** Own records count as a peer's would if the log has nothing of them. A term that goes beyond the log is not outbid, and replaces the shorter one.

**Wrong guess.** The first schedule had only trusted closures, so their new asks were suspected. They only supplied the pins.

**The same trust kept peers `catching_up` for good** (seed 12000874). A robot was wiped when a raw step had got out, and one conditional that it rests on had not. Peers waited for the step to become usable, which it never could. They no longer wait for what its log has lost.

**Tests.** Case 8400061 of `tests/virtual/test_search.py`, and 12000759 and 12000874 of `test_lost_disks.py`.
