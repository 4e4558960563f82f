# A third telling of a path costs the longest 330 measurements

**Found by** the fault search, in seed 7734018 of `second-lives`. Release 0.6.0 failed it in the same way.

**How it showed.** Robot 0's first life sums `seq`s 1 to 702, in a sum of its own. It is wiped, and among strangers floods terms for 1 to 662, 664 to 1207 and 1209 to 1444, with their joints.
It then gets an old disk that ends at 867, and is not fed again. That life floods 1 to 702 as one term, which replaces the one up to 662. Once the groups meet, it withdraws that and issues 703 to 865 raw.
Every belief takes the sum and the raw path, so the term from 664 is out, and with it 868 to 1208. Every robot says `stalled`, and lists them in `left_out`.

**Cause.** Nothing was gone, and the choice without the sum was tried. It needs the relic up to 662. But an owner's relics come back together, since they may be cut at the same places, and so the third life's withdrawn raw path came back too.
That put the term from 664 out again, for whose sake the sum had given way. The trial had 6,259 measurements against 6,311, and was dropped.

| option | result |
| --- | --- |
| thin out the trial's relics, as `without_outdone` does for the first choice | Reasoned. It goes from the newest relic to the oldest, so it would keep the one up to 702 and drop the one that is needed |
| a strand for each life | Terms name no author among the items, and two lives' cuts do rest on each other |
| **a second trial, without the relics that overlap the item which adds most** | 6,642 measurements, and no pin is absent |

**Fix.** `_third_telling` in `recovery/segmentations.py`. The trial is made only where tellings disagree and such relics exist, and is taken only if it loses nothing.

**Test.** `test_a_third_telling_costs_the_longest_nothing`.
