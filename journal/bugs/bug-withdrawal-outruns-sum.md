# L6 and K2: a brief contact erased a peer's path

**Found by** the tester of faults and load, a model (L6), and by the fault search (K2, seed 600172).

**How it showed.** A robot that never failed went from 6,683 of a peer's measurements to 1, for good, after a contact of half a second. In K2 a robot
lost its archive, cut its raw path at other places, and died.

**Cause.** A record was dropped as soon as its successor or withdrawal came. But the owner withdraws by what *it* holds, and one change is several
messages: the empty record travels faster than the sum, and the first of five new pieces kills the old one.

**Fix.** The receiver decides (`relics.py`, `choosing.py`). A replaced record stays, in memory and in the notes, until a choice made from the live records and
the sums needs none of that owner's relics. While successors are here only in part, the relics come first and the successors wait. If the owner is out of
reach, or done, one holder floods the relic in its own name, since neighbours must agree. Holders take turns by id, so few flood the same one.

**What failed.**

- Dropping each relic once it was covered. Old and new cuts interleave, so keeping one needs its neighbours, which had gone. It is all or nothing for each strand: a run of records whose `seq`s interleave.
- All or nothing for each owner, which came first. A tester, a model, saw the closures in use go 47, 28, 53, 28 while a peer cut its path anew, and stay at 28 when that died. Where terms or sums take part, an owner is still one strand.
- Letting a relic term rank as a term. It then beat the raw pieces that replaced it, and a living owner's poses were 10.5 mm off (frozen case 111808).
- Releasing relics when the owner says "done". A wiped owner says so with less than it had shared. It was only needed for records that an owner disowned, and no owner does that now.

**Not built.** Never withdrawing, which would make every flooded term history; and ordering records behind sums in the exchange, which covers terms alone.

**Cost.** A note for each relic, for the second or so that it usually lives. 40 robots of `underfold` for 120 s sent 5.9 MB, against 6.1.

**A kill in between.** The archive was saved before the engine had noted the relic: by one step, or by a whole catch-up after a start. With a slow engine and a dead owner, one kill
lost 7,558 measurements. The archive now saves replaced records along with what replaces them, until a step has ended, and a start hands them to the engine again.

**A power loss, or lost notes.** Relics' notes are not synced while a robot drives, so either could still lose one: 7,558 measurements in the test. Syncing for each relic would have cured only the first. Now each step names the relics that it needs, and the archive keeps those, in the same writes as what replaced them.

**Tests.** `test_brief_contact.py`, `test_killed_in_a_contact.py` and `test_two_lives.py` in `tests/engines/clustered/fleet`, and `tests/virtual/test_torn_evidence.py`.
