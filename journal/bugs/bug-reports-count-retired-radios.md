# A report counted retired radios as dead vehicles

**Found by** a tester, a model.

**How it showed.** Two vehicles were reported as "6 robots".

**Cause.** Every earlier id was audited, and only today's radios were known as such.

**Fix.** A retired robot that never measured is left out.

**Test.** `tests/fleet/test_misleading_reports.py`.
