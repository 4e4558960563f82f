# A kill undoes an answer that waited behind another query

**Found by** a tester, a model, by reading, and then on real processes.

**How it showed.** A driving robot was asked for its whole path, and for a snapshot meanwhile. The snapshot had a survey that a peer had just shared.
The peer died, and the robot was killed and restarted. It then said "settled" without that survey and its tag. That happened in 4 of 7 tries, with the kill up to a second
after the answer, and in none of 4 with no other query.

**Cause.** The [earlier fix](bug-heard-evidence-lost.md) saves the archive in a query's own hand-over. But `Worker._answer_one` skips that hand-over if any other has come since the query
was asked, and a step's hand-over saves nothing. So the answer uses what the step was given, which stays in memory for up to 4 s. `InlineRobot` always saves, so no schedule can show it.

**Fix.** None yet. A query could skip its hand-over only if the last one was saved.

**Test.** `test_a_kill_undoes_no_answer_that_waited_behind_another`.
