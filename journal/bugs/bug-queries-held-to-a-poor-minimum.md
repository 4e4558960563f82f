# The audit accused right answers of a false "settled"

**Found by** the fixer of stalls, a model, in two runs of MRCLAM that missed the 30 s.

**How it showed.** `robot 2 said "settled" 70.8 s after the stop, while nearby landmark 20 was 28.6 mm from the batch solution`.

**Cause.** The audit's first solve of that log ends in a poor minimum, at a cost of 16,366. When a snapshot is far from it, the audit solves again from that snapshot and keeps the better.
It did not do so for a planner's query. As a rule a final answer with the same evidence has been examined before, but these runs' final answers had less.

**Fix.** A query that is not near has its snapshot examined, and is then judged again. Of one run's 20 saved queries, 12 passed before and all do now.

**Wrong guess.** The snapshots were right and the newest poses were not, so we first suspected the end of raw path.

**Test.** `tests/audit/test_query_minimum.py`, which also shows that a query that is 5 cm off still fails.
