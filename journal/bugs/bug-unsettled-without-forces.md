# A robot that lacks a closure's force never settles. Open

**Found** by the fault search, once its excuse for this was removed.

**How it shows.** In schedules 9800220 and 8500049 a robot is `stalled` 30 s after the last fault, and says that its poses lack the force of one closure. Its means are within 1 cm.

**Cause.** The force went with its notes, and it has not got a copy back. See [keepers of ends](../keepers-of-ends.md).

**Tried.** With two keepers for each end ([the patch](../two-keepers.patch)), 8500049 passes. Schedule 9800220 still ends 1.25 and 1.30 mrad off at its two losses, and 8700153 has no third robot.
It would double the copies, which are 1.2% of all bytes, and neighbours tend to be out of reach together. So it is not in.

**Tests.** `tests/open_schedules.toml`, under `settles`, `test_absent_keepers.py`, and case 8700153 of `test_untraced_cases.py`.
