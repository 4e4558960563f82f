# L8: a death during the upgrade from 0.2.0 lost evidence that peers held

**Found by** the operator's tester, a model.

**How it showed.** A gap of up to 1,400 measurements moved along each owner's path in its peers' evidence. If the owner died, it stayed.

**Causes.** An old piece was skipped whole once a new term overlapped it, and the cuts differ. A sum that several robots share can't be left out for one of
them. A pull went once any one of its closures was issued again, and an owner's own pulls had no pins.

**Fix.** Old records are fallbacks, like relics (`bug-withdrawal-outruns-sum.md`), and become relics when they are withdrawn. What replaces them is sealed, so
a receiver can leave all of it out until all of it is there. "All" includes the pins that any record names. A pull's closures are held until all are decided, and leave as one term.

**Wrong guesses.** Covering the same `seq`s is not enough: a closure that is promoted again is useless until its peer's pin comes, and that peer may be the one
that died. Going back to one owner's old pieces takes away pins for which another's pull was replaced, so the choice is repeated until it stands still. An owner
that preferred its own old surveys barred its own new path, which holds their copies; it prefers only its pulls.

**Cost.** Each robot's history from 0.2.0 goes into sums of its own, which no other robot adds to. Every pull leaves a pin.

**Tests.** `tests/engines/clustered/release_0_2/test_death_during_upgrade.py`.
