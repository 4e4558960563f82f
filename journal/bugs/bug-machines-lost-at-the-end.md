# K40: a machine that was lost during the audit failed the run

**Found** in the project's own records.

**Fixed.** A run with a lost machine, and each side of a lasting split, exits 3 and not 0 (see `bug-machine-back-during-probes.md`).

**Fixed: a machine lost during the audit failed the run,** with exit 1, though no robot did wrong, and its robots' real failures were dropped. Whatever held
on the other machines is now unchecked, and the exit code is 3. A fault test had required the failure; it requires that no promise is called held. Each side of a lasting
split still writes a report, as neither can know of the other.

**Tests.** `tests/fleet/test_lost_machines.py`.
