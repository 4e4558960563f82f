# One false partial survey cost all the true ones

**Found by** a sweep of drives with [stations and bench marks](bug-partial-survey-leads.md).

**Cause.** The search for a placing stopped after 25 steps from each start. A start that was still on its way to the best counted as a rival, so the map stayed unplaced and every survey was rejected.

**Fix.** For surveys, close rivals go on descending until they rest. For ranges they never do, and the search took several times as many descents, so those are as before.

| for rivals that remain | result |
| --- | --- |
| leave a nearby one that blames another survey to the contest of rivals | Of 30 drives with two false surveys, none lost a true one, where six had. But the contest is linear, and misses a wide roll: a tester got a tag 1,213 sigma off. Undone |
| count only one with no more false surveys than the best | A new miss of 570 sigma |
| **any rival leaves the map unplaced** | Kept. A tie then cost every survey, until [each placing was solved](../partial-surveys.md) |

**Tests.** Seeds 51 and 77 of `test_true_ones_are_kept_where`.
