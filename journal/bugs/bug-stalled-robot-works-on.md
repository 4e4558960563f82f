# A further shift took a robot whose log differed from what it had shared

**Found by** a tester of the operator's tools, a model.

**How it showed.** A robot was restored from a backup, given other measurements, and stalled. The next shift fed it a whole day, which it ignored, and copied its wrong log
to `earlier/`. From there it was fed back after the advised repair.

**Cause.** A log was compared only with its copy from the shifts before. The robot's own verdict was never asked for.

**Fix.** Such a log must first have gone back, and the ledger notes that. The robots then meet before the shift, as after a kill, and one that says that its log differs is refused.

For a disk that is swapped while the fleet is stopped, see `bug-swapped-disk.md`.

**Cost.** A meeting of some seconds after any shift with a wipe or a restore.

**Test.** `test_a_robot_whose_log_differs_from_what_it_shared_works_no_further_shift` in `tests/fleet/test_changed_folders.py`.
