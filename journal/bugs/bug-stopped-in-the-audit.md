# A further shift that was stopped in its audit didn't go on with the same command

**Found by** a tester of the operator's tools, a model. A recording was refused as a repeat, and a scenario silently worked one more shift.

**Cause.** A run is marked as finished before its audit, so that `driftmap audit` can repeat that.

**Fix.** A further shift with records and no report is resumed. It settles once more, and is audited.

**Test.** `test_a_shift_that_was_stopped_in_its_audit_goes_on`. **Cost.** None.

**What failed.** The last tester, a model, showed that the first fix took a report that was moved away for an audit that was stopped. `run.json` now says whether the audit has ended.
