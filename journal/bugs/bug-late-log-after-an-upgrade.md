# A late log moves the clock of an older release's fleet

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Release 0.4.2 began a recording. A log that set off 20 s earlier was added, and this release resumed. The other robots were exported 20 s early.

**Cause.** `Manifest.as_fed` and `Claim` compare no times if the folder is of another release.

**Fix.** None yet.

**Fix.** An earlier log is allowed for whichever release began the day. Only times that an older release dated later are left alone, since it may have skipped no wait.

**Test.** `test_a_late_log_moves_no_stamps_after_an_upgrade`.
