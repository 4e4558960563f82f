# K61 to K67: the audit said "held" of what it had not checked

**Found by** the reader of the code and the tester of the page, both models.

**How it showed.** A report of 400 robots said "held" with 79 covariances under their bound and never solved for. A robot that refused every query in mid-shift
was dropped from the sample. After a wipe, its own newest measurements were never looked for again. `check --outside-faults` passed any 503.

**Fixes.**

| excuse | now |
| --- | --- |
| covariances "only sampled" | all are solved for, or promise 3 is unchecked |
| a refusal in mid-shift | fails the run, unless it is the map being fetched in a life that has not answered yet |
| a wiped robot's own measurements | owed again from its first receipt after the wipe |
| "settled" by metres, and 11 s in mid-shift | by 1 mrad and planners' means too; 11 s only across a flap |
| a virtual run with any fault dropped its mid-shift claims | only while a robot is down, or just back |
| a conflict anywhere excused inflation, and lost surveys, everywhere | only in its own district, unless the evidence is streamed |
| 5% of good measurements could be rejected | 1%, with a truth, where most of those rejected fit |
| any 503 with faults from outside | only between a status of one life and the first snapshot of the next |

**Proving covariances.** Conjugate gradients give a covariance from above at every step, and the engine has a margin of some per cent. So doubts are first solved
to 1%, and exactly only if that leaves one too tight. Where doubts are many, a small sample goes first, since it probably ends the matter.
At the main job's size (`benchmarks/audit_scale.py time underfold --set duration_s=900`: 25.8 million measurements, on 4 cores, once), 80 covariances to 1% took 14 s,
and the former sample of 16 exact ones took 6 s, in an audit of about 450 s.

**One check was too strict,** as a later tester found. The allowance for bending shrank with the pooled fit, however few residuals made it. A pose graph
with 14 closures and cautious sigmas then failed as inflated, at a median ratio of 1.68, which the audit allows the same graph with honest sigmas. The fit now
counts only as far as its degrees of freedom show it, at odds of 1 in 1,000, or as twice itself if that is more. At first the two margins were multiplied, which passed
inflated error bars with 30 to 100 quiet closures. The tester's file still passes.
Two honest answers may still be called inflated: a noisy robot's own, in a large fleet, and one that covers a conflict in which nothing is rejected.

**A conflict has a bound.** If the anchors that are set aside were believed, nothing could move by more than their distance from the solution, plus the map's width times
their turn. A robot's own sigmas beyond twice that are inflated. That is loose for surveys, which may swing the map right round.

**Not closed, and why.**

| excuse | reason |
| --- | --- |
| coverage fails only at odds of 1 in 100,000 | one run's errors are correlated, so honest runs have any coverage. The promise is pooled over seeds, which `sweep` measures. Looser odds would fail honest runs |
| on public sets a missed truth or a wrong dispute only warns | their stated noise is wrong, so even the batch solution misses the truth |
| median sigmas may be 1.5 times the batch's | the engine takes no precision from most closures, by design, and the promise gives no figure |
| a conflict's bound is loose, and there is none for streamed evidence or for other districts' robots | a tight one needs a solve of the other side, which may not be rigid |
| with no truth, 25% may be rejected, and a false measurement kept | a false one that happens to fit can't be told from a good one |
| a false measurement under 7.5 sigma may be kept | among millions, good ones reach 6 |
| beyond 800,000 measurements it starts from the answers; beyond 40 million it judges only final ones | a cold solve of that size doesn't fit in memory, and each earlier answer costs a whole solve |
| no more robots are asked at once than there are cores | more would slow the fleet that is being timed. It can only make `settle_s` too high, but can miss an early "settled" |
| ages may be 1.5 s off | times are rounded on the air, and an acknowledgement is timed at the client |
| silence with faults from outside | the checker can't tell a dead machine or a split network from a silent robot |

**Tests.** `tests/audit/test_closed_excuses.py` and `test_last_excuses.py`, `tests/fleet/test_refusals.py` and `tests/history/test_check.py`. The audit of release 0.3.0 passes
the wrong answers that the first three files plant, but for one tight covariance in four, which its sample happened to hold.
