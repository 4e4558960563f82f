# L12: what a returning machine had lost was reported as saved

**Found by** the operator's tester, a model. A machine came back with an empty or an old disk, was fed again, and the run exited 0.

**Causes.** A feed starts at -1 and reported only changes, so an empty robot's first answer was no news. And a returning machine
asked only the first seat what it had promised. For machine 0 that is its own, new seat.

**Fix.** A robot's first answer is always a receipt. A machine joins only once it has asked every seat, takes the highest `seq` that
any remembers, and follows seats that are in the shift before those that are not. Losses and crashes ride in the roll call too, so
a second return doesn't erase them.

**Test.** `tests/fleet/test_identity.py::test_what_a_returning_machine_has_lost_breaks_the_first_promise`. **Cost:** none.

For a loss since the last roll call, see `bug-loss-since-the-roll-call.md`.
