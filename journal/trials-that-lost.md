# Quick trials of speed that lost, or were left

Before the work on settling, some forty rough patches were tried on f84919f and on release 0.6.0. Those that bear on a decision are in that decision's entry: [the solve](cost-of-a-solve.md), [the steps](fewer-steps.md),
[the states](fewer-states.md) and [the transport](exchange-at-the-stop.md). These are the rest. Each figure is one run on a shared machine, whose speed varied by a quarter.

## Faster Python

Tapes of robots from a fleet of 400 were replayed under each.

| lever | CPU | |
| --- | --- | --- |
| a build of 3.11 with profile-guided optimisation | −5% | It is the user's choice, and needs nothing of us |
| 3.13; 3.14; 3.14 with its JIT | −6%; −4%; −2% | The work is short calls into NumPy on cold caches, which none of them speeds up |
| mypyc on most of `exchange` | −8% of all, and −21% of the radio | It would take a wheel for each platform, or a compiler and two minutes at each install |
| Cython on `exchange`; on the engine too | +4%; +6% | 13 of 94 modules did not compile |
| no garbage collection | −1% | The inherited heap is frozen already. Today it is 1 to 2% of a solve |
| glibc's allocator for small objects; with huge pages | +6%; +4% | |
| a kernel for a whole ordinary piece or closure | not built | Kernels were only 3.1 of that work's 12.8 ms. The rest is dozens of tests, which would each be stated twice |
| many robots in one process | 21 to 28 ms a robot-second | That was with no solves, sockets or disks. A thousand did not reach second 10 in three minutes |

With every lever at once, and with longer pieces, 40 real robots fell from 32.7 to 13.9 ms a robot-second. That run was not audited.

## Doing less in mid-shift

| trial | gain | why not |
| --- | --- | --- |
| Far sums stay bytes until they are needed | none: 35.1 ms against 35.0 | Each body is still decoded, later. At 20 µs each, eight hours of them would be 16 s at the stop |
| They are read once a minute | 8.5 ms on the tapes | Two runs of 75 settled 2.1 and 2.6 s later, and 150 on half their cores took 39 s. Overlaps and outcasts wait up to 80 s |
| Beyond four hops, one difference a minute for each sum | 8.1 to 7.0 kB a second, and 87 items to 66 | Eight increments compose to only 0.55 of their bytes, and each robot fetches 40 kB more after the stop. One sum overtook another in 1 of 60 ended contacts |
| Naps twice as long | 19.7 datagrams a second to 17.2, and no bytes | Every hop is slower |
| A post every 4 s | 4 ms | It is the client's choice. An unannounced stop then takes 5 s to notice, and those runs had 1.6 times the raw records |
| Pieces of 45 s | 1.0 ms among 400, which is noise; 3.3 among 30 | News is three times as stale |
| One tick of the exchange a second | 0.9 to 2.5 ms | The flood lags |

## A cheaper solve

| trial | result |
| --- | --- |
| Keep the verdicts and the values | 136 and 145 ms to 108 and 110, but it applied in only 2 rounds of 6. Any change of a raw claim defeats it |
| Keep the choice of raw records | The map was 5 mm off |
| Plain steps on the old factor | They diverge after 107 increments |
| Conjugate gradients on it | 54 ms to 25 for the means, but the old sigmas are up to 1.18 times the new, and no new tag or record fits in |
| Keep each quiet owner's choice | 337 ms to 325 at minute 15, and no gain on a late disk |
| Code two rival sums against each other | They are a fifth of what differs after a split, so it would save about a tenth |

Two figures show that the algebra is not the trouble. On one linear system of that map, GTSAM 4.3.0 took 107 ms for the means and 560 for all marginals, and our solver 17 and 4.4.
And five copies of the map joined together, with 37,220 tags, took 1.04 s, so the cost is linear in the map.

## What 2,000 robots would need

By extrapolation, each would take about 90 ms a second and 250 MB, the increments and states alone would fill a link, and the last solves would take 70 s of 32 cores. No lever above closes that. Robots would have to stop holding the whole map.

## The lesson

All the patches that helped, taken together, cut a real fleet's CPU from 58 to 48 ms, and its settling from 24.9 s only to 24.2. Halves that rejoined took 39.1 s without them, and 39.9 to 43.1 with various sets.
Several had only moved work from mid-shift to after the stop. Virtual time, where computing is free, had promised 10 s.
