# A kill undoes an answer that waited behind another query

**Found by** a tester, a model, by reading, and then on real processes.

**How it showed.** A driving robot was asked for its whole path, and for a snapshot meanwhile. The snapshot had a survey that a peer had just shared.
The peer died, and the robot was killed and restarted. It then said "settled" without that survey and its tag. That happened in 4 of 7 tries, with the kill up to a second
after the answer, and in none of 4 with no other query.

**Cause.** The [earlier fix](bug-heard-evidence-lost.md) saves the archive in a query's own hand-over. But `Worker._answer_one` skips that hand-over if any other has come since the query
was asked, and a step's hand-over saves nothing. So the answer uses what the step was given, which stays in memory for up to 4 s. `InlineRobot` always saves, so no schedule can show it.

**Fix.** A query that shares a step's hand-over now saves the archive first. It still takes no newer events, so it shares that step's solve.

**Cost.** One more write of the archive for each step that a query waits behind.

**Test.** `test_a_kill_undoes_no_answer_that_waited_behind_another`.
