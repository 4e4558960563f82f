# A sweep of a file with a Latin-1 name ends in a traceback

**Found by** a tester, a model.

**How it showed.** `driftmap sweep` on a g2o file whose name has the byte 0xFC does its runs, and then raises `UnicodeEncodeError` as it writes the CSV.

**Cause.** Only `run`'s plan, in `fleet/plan.py`, refuses such a name.

**Fix.** Both commands make the same check, before they start.

**Test.** `tests/formats/test_silent_misreads.py::test_a_sweep_reads_or_refuses_a_name_that_is_not_utf_8`.
