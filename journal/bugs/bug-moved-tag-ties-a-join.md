# Seed 8200033: the wrong tag was left out of a join

**Found by** the fault search.

**Cause and fix.** A moved tag kept its distance from one of two neighbours, so either it or the other could be left out
of a join. The other was, and a settled map was 20 cm off. The landmark that is in more tracks already now goes first.

**Test.** Frozen in `tests/virtual/tied_cases.json`.
