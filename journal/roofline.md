# How far each cost is from its limit

The limits were worked out at f84919f, and nothing since has moved them. The costs are of 400 real robots in `underfold` at e6bb9a72, unless a row says otherwise. Each is one run.

## The limits

| what | limit | how it was found |
| --- | --- | --- |
| CPU in mid-shift | about 2 ms a robot-second | Toy processes that wake once a second, so with cold caches: 0.5 for a synced post, 0.7 for the kernels of a robot's own path and closures, 0.1 for three datagrams each way, 0.3 for the harness, and the rest for filing |
| bytes in mid-shift | about 1.7 kB a robot-second | Every increment once, with its head |
| a solve of 7,500 tags | 32 ms | One pass of each kernel: decode 8, add up 6, linearise 4, assemble and factor 5, step 1, marginals 5, JSON 3 |
| a connected stop | 4.5 s | 0.3 to flush, 0.5 of letters, 2.5 for every robot's last piece and word over one link, and 1 for 400 such solves on 32 cores |
| halves; 20 fragments | 9 s; 15 s | The same, with the sums that differ over one link |
| a planner's call | about 1 ms | HTTP alone |

## The costs

| what | release 0.6.0 | now | aim | over the limit |
| --- | --- | --- | --- | --- |
| CPU, ms a robot-second, with the harness | 55 to 66 | 43 at minute 7, and 56 at minute 63, on many machines | 20 | 21 to 28 |
| sent, kB a robot-second | 6 to 7 | 4.0 to 4.9 | 3.5 | 2.6 |
| the step that solves after the stop, ms | 522, at e9d2eb4c | 430 in a heal, of which the solve is 322; 327 at a connected stop, at 5aa63450 | 280 | 10 |
| a connected stop, s | 25 to 30 | 18.8 after 15 minutes at aa5b93df, and 13.0 on another seed at 263a3488 | 12 | 3 |
| halves, s | 37 and more | 33.4, at aa5b93df | 18 | 4 |
| `/v1/nearby` with news: median and p99, ms | a solve | 2.4 and 8, on one robot with that map and no peers | 20 at p99 | 2.4 |

## Where the rest goes

**In mid-shift nothing is over a fifth.** These are shares of about 270 stack samples of one busy robot at minute 64, so each is good to 2 or 3 points. No solve fell among them.

| part | share | what it follows |
| --- | --- | --- |
| its own path, of which the snapshot's segments are a third | 17% | its own measurements |
| its closures | 15% | the same |
| delivery and custody | 5% | the same |
| increments, and the boundaries' needs | 15% | the fleet |
| thinning the archive's sums | 10% | the fleet |
| records | 4% | the fleet |
| the rest of a step, datagrams, HTTP and the event loop | 34% | wake-ups and items |

The algebra is a small part of each. The cost is Python on cold caches, where the same code takes [nine times as long after a rest](robot-cpu.md). [No faster Python helps](trials-that-lost.md#faster-python).

**After halves rejoin, a robot computes for 2.1 s,** which fills 32 cores for 26 s, while the tightest link is busy for 28. So cutting either alone gains little.

| part | ms a robot |
| --- | --- |
| radio, disk and HTTP | 962 |
| steps until it is done; while it waits | 363; 245 |
| the step that solves | 370 |
| the final snapshot, with the belief at hand | 66 |
| solves for queries that came before the robot had settled | 87 |

**In a solve** of 240 ms on such a robot's disk, ordering, factoring and stepping are 18%. Flat arrays and the guess take 16%, the calibration 11%, the tests and rivals about 17%, choosing and laying out the evidence 9%, and a dozen smaller parts the rest.
It grows in step with the raw records, to [700 ms by minute 158](late-in-a-shift.md#what-is-left).

## What each change gained by itself

| change | gain | entry |
| --- | --- | --- |
| a robot that is done sleeps, and passes over the fleet are gone | 49 to 43 ms a second on tapes; 21 steps to 6.5 while it waits | [fewer steps](fewer-steps.md) |
| fewer offers, lists and copies | 21.0 datagrams a second to 17.6, and 7.6 ms to 6.5 | [the transport](exchange-at-the-stop.md) |
| half solves for the calibration, and one choice at rest | 29% of the step that solves | [a solve](cost-of-a-solve.md) |
| a stale belief is let go | 27 MB between solves, for 5 to 20% more in a solve | [late in a shift](late-in-a-shift.md) |
| a segment keeps its calibration | a first snapshot 2.3 s to 0.7 | the same |
| a filter on the last solve's tags | a planner's call from a solve to 2.4 ms | [planners](planners-without-a-solve.md) |

[The quick trials](trials-that-lost.md) have what failed. The limits on CPU are out of this design's reach: every robot hears of every piece, and each item costs it tens of microseconds of Python.
