# X7: healthy neighbours were "out of reach" when a few queries overlapped

**Found by** the testers of faults and of the clients, both models.

**How it showed.** Of six queries at once for peers' paths, two got 504 on perfect links.

**Cause.** Each transfer woke once a second and took what was left of a budget of four parts a second, so the same four won
every time. The others' 20 s of patience ran though their owners had never been asked. The owner had the same flaw: it dropped
what its budget refused, and a ninth asker evicted the first one's answer.

**Fix.** Both ends serve their transfers in turn, and the owner queues what is asked for. Patience runs from an unanswered ask.
An owner with eight transfers under way says so, and the caller gets 429.

**Test.** `tests/robot/test_taking_turns.py`, on an event loop whose time leaps.

**Cost.** None. A robot of 0.3.0 ignores the new reply, and gives 504 as before.
