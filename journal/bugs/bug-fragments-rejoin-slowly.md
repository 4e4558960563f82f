# 400 robots that were split take over 30 s to settle. Open

**Found by** the `halves` and `20-fragments` cases of `benchmarks.full_size`.

**A wrong guess** was that stale or repeated messages swamp the links. We counted what one robot of `20-fragments` (seed 9109, 150 s) was given in the whole run, and what was live at its end.

| kind | given, kB | live, kB |
| --- | --- | --- |
| sums | 225 | not counted |
| conditionals | 138 | 127 |
| priors and promoted closures | 37 | 37 |
| states | 35 | 17 |
| lineage records | 27 | 27 |

So nine tenths of the records are live. Their heads add a quarter on the busiest links. That is about 500 kB for every robot, and a link carries 375 kB in 30 s.
Repeats added a fifth to a half to the records over all links, but that run was short of cores, and had not settled after 60 s.

**The cause** is the size of the state. The audit's floor for what differs allows 18 bytes a landmark, and nothing for pins, priors, accounts or lineage.
Twenty fragments need a third less of it. A conditional has 100 bytes, half of them its root, and nearly a third belong to a first pose. No shorter form was built.

**Test.** `test_400_robots_settle_in_time_after_a_split`. Its mark for twenty fragments is strict, since faster cores can't help.
