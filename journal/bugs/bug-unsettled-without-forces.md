# A robot that lacks a closure's force never settles. Open

**Found** by the fault search, once its excuse for this was removed.

**How it shows.** In schedules 9800220 and 8500049 a robot is `stalled` 30 s after the last fault, and says that its poses lack the force of one closure. Its means are within 1 cm.

**Cause.** The force went with its notes, and it has not got a copy back. See [keepers of ends](../keepers-of-ends.md).

**Tests.** `tests/open_schedules.toml`, under `settles`.
