# In a container, `Fleet(out=DIR)` started only once

**Found by** a tester of the clients, a model.

**Cause.** It took a `fleet.json` with its child's process id for a sign of life. In a new container the ids repeat, so the stale file passed.

**Fix.** The file must also differ from the one that was there before the start.

**Test.** `test_a_fleet_starts_though_the_last_one_had_its_process_id`. **Cost.** None.
