# `cubicle` and MRCLAM miss the 30 s in some runs. Open

**Found** in the project's own results.

**What they wait for.** Solves. Neither set can be summed, so each robot judges thousands of raw records. We found no stall or timer. The times are one run each, in virtual time under a profiler, on busy cores.

| | radio and letters, s | CPU of one robot after the last measurement |
| --- | --- | --- |
| `cubicle` | 13 | 4 s to decode its peers' records, and one solve of 6 to 8 s |
| MRCLAM | 7 | one solve of 16 to 24 s |

On real processes a query in the meantime costs another such solve, and the engine hears nothing during one. In a run of MRCLAM on four cores a snapshot took up to 23 s, and an engine
was 22 real seconds behind when the replay ended, at 15 times the speed.

With five robots on four cores, `cubicle` settled in 41 and 90 s, and in 32.5 s with 0.4.1. Its solves at rest take as long as they did. In the run of 41 s, one query of a robot that held only part of
the evidence took 22 s, and that robot shared nothing meanwhile. In virtual time, six such queries took 37 s of CPU, and 36 s with 0.4.1, so the spread seems to come from when a robot is asked.

**Next.** MRCLAM's 193 solves ran 246 selections from nothing, which were seven tenths of their time. We did not trace why so few were warm.

**Test.** `test_the_largest_public_sets_settle_in_time`, with `-m long` and the public data, an expected failure.

**In 0.4.2,** MRCLAM's first minutes cost 30 to 50% more CPU in virtual time. A belief is found from nothing 18 times because a claim that was in fails, against 5 in 0.4.1, and one
tag is disputed for a while. We did not trace which fix does that. On three busy cores it had not settled when the run ended.

In the run for the results page it broke promise 3 too: an unsettled answer was 0.5 m and 2 rad from the batch, with 0.79 of its sigma. We suspected [steering](bug-rough-gyro-in-space.md), and ran it four more times on five cores each.
None settled, and none broke promise 3. 0.4.1 was 40 mm off, 0.4.2 45 mm, and without steering 38 and 0.05 mm. The runs that are off have a cost near 16,300 for 13,970, so we take it for a false minimum that 0.4.1 has too. That is not traced.

The 0.5 m was [the audit's own false minimum](../audit-twisted-minimum.md), and is mended. The missed 30 s stays.
