# A test of many machines failed under load

**Found** in one busy run of the suite, which left no record of which test in `tests/fleet/test_machines.py` it was.

| load | result |
| --- | --- |
| six fleets at a time on two busy cores, at normal and at low priority | 18 of 18 passed |
| one machine starts 8 or 14 s late | `test_the_others_finish_without_a_lost_machine...` passed 3 of 3 |
| one starts 20 s late | It failed: with `--patience 5` the others rightly go on without that one too |
| ten fleets on one busy core | `test_a_finished_run_is_audited_again...` failed 4 of 5, with exit code 3. The first test's fleets had not started in 120 s |

**Cause** of the exit code 3. The test gave the fleet `--settle 5`, and demanded exit code 0. The engines were 3 to 5 s behind at the stop, so the audit rightly called promise 4 unchecked, since only 5 s of its 30 were allowed.
The test asked for a speed that nothing promises.

**Fix.** It allows the whole 30 s, and keeps every assertion. That costs 25 s of waiting. A new test holds the 5 s for the same input in virtual time.

**Left.** The other two failures need far more load than a suite makes, and their limits are unchanged. In one of the four failing runs a machine also outlasted `--patience 15`.
