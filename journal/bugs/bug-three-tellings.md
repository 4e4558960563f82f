# A third telling of a path costs the longest 330 measurements. Open

**Found by** the fault search, in seed 7734018 of `second-lives`. Release 0.6.0 fails it in the same way.

**How it shows.** Robot 0's first life sums `seq`s 1 to 702, in a sum of its own. It is wiped, and among strangers floods terms for 1 to 662, 664 to 1207 and 1209 to 1444, with their joints.
It then gets an old disk that ends at 867, and is not fed again. That life floods 1 to 702 as one term, which replaces the one up to 662. Once the groups meet, it withdraws that and issues 703 to 865 raw.
Every belief takes the sum and the raw path, so the term from 664 is out, and with it 868 to 1208. Every robot says `stalled`, and lists them in `left_out`.

**What is known.** Nothing is gone: the terms up to 662 and up to 702 are both held as relics, and the rest are live. So a choice with the whole second telling exists.
`_in_the_way` does find the sum, but none of the raw path, as a rival. The choice without the sum then has 6,259 measurements against 6,311, and is dropped. We did not find what that choice takes. The relic up to 702 and the raw path after it are the suspects.

**Test.** `test_a_third_telling_costs_the_longest_nothing` is an expected failure.
