# A report blamed a lost folder on the peers' ages

**Found by** a tester, a model.

**How it showed.** Promise 5 was called broken, for information that was at most -21 s old.

**Cause.** A machine that came back had only the second acknowledgement of each measurement.

**Fix.** What was due before its return may have been taken in at any earlier time, as with an earlier shift's.

**Test.** `tests/fleet/test_misleading_reports.py`.
