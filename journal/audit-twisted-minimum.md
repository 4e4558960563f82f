# On MRCLAM it was the audit that was in a false minimum

**The problem.** On MRCLAM's set 7 an answer was reported 0.5 m and 2 rad from the batch, with 0.79 of its sigma. We took it for the robots' false minimum, and suspected their steering. That was wrong.

**How we knew.** The audit's cost was 16,480, against 14,202 when it started from all five answers, and one of its headings was 3.13 rad from the truth. Against that solution a right answer reads 416 mm, 2.0 rad and 0.80 of the sigma.
Its first guess takes headings from odometry alone, so a path that drifts by half a turn before a loop closes may be wound the wrong way.

**Why two guards missed it.** The slow solve in stages ran only for a fit of 3 or worse, and this minimum fits well. A second start from one answer mends only that robot's path.

**The fix.** The audit also grows its solve in stages whenever some heading ends over a quarter turn from its guess. All five answers are then within 0.1 mm. In a later run on three cores, five unsettled answers with
five different evidences were within 0.1 mm too, with 1.05 of the sigma. That run still missed the 30 s, which is [a matter of speed](bugs/bug-largest-public-sets.md).

Set 6 was once seen to fail as set 7 did. We don't have it, so we could not tell which of the two causes that was.
