# K7: a moved tag's two places were believed as one

**Found by** the fault search.

**How it showed.** A tag that had moved by 1 m was 45 cm from either place, and not disputed.

**Cause.** A flooded term with needs is added to the tables that it rests on, with no test. Its owner makes that test and issues the path raw, but here it had died first.

**Fix.** An owner floods a piece and its joint apart (`Delivery._parted`). The piece is rigid by itself, so every belief judges it as a claim, gives it its own
place for the tag, and lists the dispute. Both parts are for the same sum as the whole, so no two sums can share them.

**The first fix** had every belief make the owner's test, and leave the term out (`clashes.py`). A tester, a model, showed what that cost: a robot that
never failed lost 15 s and more of a dead peer's path, and disputed nothing. Using a whole term as an amendment was tried too, and was 9 to 23 cm off.

**After a restart** a term could not be parted, since only the whole was noted: a dead robot lost 2,044 measurements. The parts are noted too now.

**Cost.** A flooded term is up to twice the bytes. Each term is restated three times, and its note is about three times the size until a sum has it.

**Left.** A term that 0.4.0 or an earlier release addressed can't be parted. If it clashes and its owner is dead it is still left out, and two such that clash only with each other are still
added. A joint that clashes, and is all that joins two bodies, is left out too.

**Tests.** `tests/engines/clustered/fleet/test_clashing_terms.py`, and `test_parted_terms.py` beside it, with the open case as an expected failure.

**Since then** an owner issues such a term raw instead of flooding it whole, and the open case passes.
