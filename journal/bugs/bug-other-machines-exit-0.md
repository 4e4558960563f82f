# On many machines, all but one exit with 0 whatever the verdict. Open

**Found by** a model that read the manual against the interface, which has `run` exit with 0 only if every promise held.

**How it shows.** A script that looks at any machine but the one that reports takes a broken run for a good one.

**Cause.** The others serve the audit until the leading machine hangs up, and are never told its result.

**Not tried,** for lack of time. The leader would post its exit code before it hangs up, and a machine that hears none would exit with 3.

**Test.** `test_no_machine_exits_with_0_unless_every_promise_held`, an expected failure.
