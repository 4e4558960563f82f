# A further shift that is killed in its audit is not resumed

**Found by** a tester, a model, on real processes.

**How it showed.** `run demo --from DIR` gets SIGKILL during its audit, as after a power cut or a lack of memory. The same command then works a third shift with a new seed, and shelves the second with an unfinished report.
With `--out` it is refused as an earlier run. After SIGTERM it resumes.

**Cause.** The audit writes a draft to `report.json` before its first solve, and only a signal that can be caught removes it.
`Claim._resumed_source` in `fleet/folders/claim.py` resumes only if there is no `report.json`, although `in_audit` in `run.json` says that the audit has not ended.
This is what [the earlier fix](bug-stopped-in-the-audit.md) left open.

**Fix.** Only `in_audit` decides. `driftmap audit` clears it too, once its report is whole.

**Test.** `test_a_shift_that_was_killed_in_its_audit_goes_on`.
