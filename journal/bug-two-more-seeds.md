# Seeds 8500049 and 8500054 (open)

**Found by** the fault search, in 200 fresh schedules on the engine of 0.4.1. Neither is shrunk or traced, and neither was run on 0.4.0.

- **8500049.** Robot 1 has a full disk, is wiped, and spends 42 s with one robot that had never met it. Others die or are wiped. That robot ends without 64 of its measurements.
- **8500054.** Robot 0 is put on two old disks that are not fed again, and is wiped, amid splits and lost archives. It and its neighbour end with different measurements of it.

**Tests.** Both are frozen in `tests/virtual/found_cases.json`, and expected to fail.
