# R4, K66: a lost machine, and what the report says

**Found by** the operator's tester, a model. A lost machine came back as the others saved their answers. Its evidence changed their
beliefs between two probes, and the audit blamed promise 2. The project's own records add that a run with a lost machine could exit 0.

**Cause.** The probes looked for rest once, and anyone could join afterwards. Promise 1 was judged on the logs that could be read.

**Fix.** When its settling time runs out, a machine names those that are lost. Seats turn them away, and its relays stop hearing them.
With a machine absent, promise 1 is unchecked and the exit code is 3. So neither side of a lasting split passes.

A first version also ended a machine that was in a shift of its own. After a split that heals at the very end, each side would have
ended the other, and left no report.

**Also.** A signal during the audit left a draft `report.json`, and a stopped `driftmap audit` replaced a whole report by a draft.
A draft is now written only where there is no report, and a signal removes it.

**Test.** `tests/fleet/test_identity.py::test_a_machine_that_is_lost_at_the_end_stays_out_and_leaves_a_promise_unchecked`.
