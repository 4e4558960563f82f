# An edited scenario resumes

**Found by** a tester, a model, on real processes.

**How it showed.** `outliers.slips_per_min` is set in a scenario's file after its `up` has stopped. The same command resumes. A robot that is then wiped is fed another step under a used `seq`, stalls, and advises a rename.

**Cause.** `has_fed` compares only the first and last 100 measurements of a generated log, and such an edit changes a few in between.

**Fix.** The ends suffice only if the settings are those of the kept copy. Otherwise the whole log is compared.

**Test.** `test_a_scenario_that_was_edited_does_not_resume`.
