# A half-fed day resumes after the next was worked

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two folders were used in turn for a scenario, and each day ended by Ctrl-C. Thursday's command resumed Tuesday, without Wednesday. Of one robot's 368 seqs in the source, 137 got other measurements.

**Cause.** `Claim` asks whether the source has gone on only if the day has nothing left to feed.

**Fix.** None yet.

**Fix.** A day also counts as over if the `--from` folder has its last measurement.

**Test.** `test_folders_in_turn_lose_no_shift_if_days_are_cut_short`.
