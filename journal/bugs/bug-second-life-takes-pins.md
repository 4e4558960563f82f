# A wiped robot's second life cost its peers 241 closures

**Found by** the last tester of the core, a model, in 3 of 5 runs of real robots, and traced on their disks.

**How it showed.** A robot was wiped, fed the same log, cut off and killed. Closures that a survivor had used were gone for good, and all said "settled".

**Cause.** Relics protect a record that has been *replaced*. But a life that knows nothing of the one before replaces nothing: both tellings are live, and the order of the choice
displaced the older one before its pins had successors. There were three ways.

| the second life's | did this | now |
| --- | --- | --- |
| term | took the place of raw pieces, whose poses closures named | a term or a sealed sum waits while it would cost a named pin (`_premature`) |
| joint | outdated the conditionals at the first life's tip | the same |
| conditional | overlooked a pin that only the first life knew | of a pin's versions, the one that makes fewest pins wait is taken |

A replaced conditional was also dropped if it could not be used at that moment, though no other would come. It now stays while its pin is absent.

**Result.** On the tester's disks the closures that are left out went from 241 to 42. No conditional for those is on that disk. We can't tell whether the old rule had dropped any.
Three more runs of the tester's load on real robots, whose faults go by the clock, lost nothing and had no age too young.

**Cost.** While an owner's records are here in part, a belief may do without its newest terms.

**Wrong guess.** The first aimed schedules that failed had no raw path at all. They were the second row, and the third showed only after that was mended.

**Left.** If each life has a pin that the other lacks, between the same two pins, one of them waits. A robot that held only the second life's term loses what that has beyond the raw path, once the raw path reaches it.
Neither has been seen in the 90 aimed schedules since.

**Tests.** The first two of `tests/engines/clustered/fleet/test_two_lives.py`.
