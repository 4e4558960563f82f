# Three bugs that the timing of datagrams hides

**Found by** frozen schedules, when 7886c22e added one state record. That record is [undone](bug-robots-forgets-a-vehicle.md), which mends none of these. Each fails at 59ef3225.

| schedule | how it showed | cause |
| --- | --- | --- |
| `test_minorities.py`, 28 | A replay changes a settled belief: eight `seq`s leave it for up to 10 s | `Receipts.look` asks for a step only if an overlap costs something, so a robot settles with nine receipts unsent, and any datagram wakes it. Release 0.5.0 has the same code |
| `test_search.py`, `3d-9_1` | Every robot holds eight promoted closures that it can't place | It is not traced. Their owner is on an old disk that ends at pose 120, while its sums go on. Each pin has a conditional, so `evidence/hanging.py` probably drops their chain |
| `test_search.py`, `3d-6379` | A settled `/v1/robots` lacks a wiped peer's newest pose | Probably [its path outran its report](bug-path-outruns-its-report.md) |

**What was tried.** Waking an idle robot that has receipts to send ends the first violation. That schedule then fails on a `protection_m` of 6.07 mm, where the batch has 6.53, and its evidence still dips.

**Open.** No test holds them yet, since each needs a case that does not rest on timing.
