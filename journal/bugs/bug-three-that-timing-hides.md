# Three bugs that the timing of datagrams hid

**Found by** frozen schedules, when 7886c22e added one state record. That record was [undone](bug-robots-forgets-a-vehicle.md), which mended none of these. They can be traced at 59ef3225.

| schedule | how it showed | cause | now |
| --- | --- | --- | --- |
| `test_minorities.py`, 28 | A replay changed a settled belief: eight `seq`s left it for up to 10 s | `Receipts.look` asked for a step only if an overlap cost something. So a robot settled with nine joints' receipts unsent, and any datagram woke it | It also asks if a term has been taken out of a sum |
| `test_search.py`, `3d-9_1` | Every robot held eight promoted closures that it could not place | We had blamed `evidence/hanging.py`. It was the guard on unsure pins, with a bound of 4.6 mm for a real error of 3.5 | The [bolder guard](../joining-two-tellings.md#what-a-guard-refuses) uses them |
| `test_search.py`, `3d-6379` | A settled `/v1/robots` lacked a wiped peer's newest pose | [Its path outran its report](bug-path-outruns-its-report.md). The disk was wiped after its last terms had left, and before its state had | **Open.** No robot has that pose until the log is posted again |

**Tests.** `test_a_keeper_asks_for_a_step_if_it_has_a_receipt_to_flood_though_nothing_is_left_out` and `test_a_mild_closure_just_beyond_the_guard_is_used`.
