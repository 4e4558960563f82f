# A machine that started alone refused its own `fleet_id` later

**Found by** a tester of the operator's tools, a model, once. A fault that was posted with the id from the first `fleet.json` got 422.

**Cause.** The id is the machine's name and a token of this start. Since [an earlier fix](bug-lone-machine-locks-out.md) a lone machine takes its name only when another comes.

**Fix.** The token alone says whether it is the same start, so the earlier id stays good at that machine. The id in `fleet.json` still grows, as the others know the machine by its name.

**Test.** `test_a_fault_may_name_a_machine_as_it_was_known_before_the_others_came`. **Cost.** None.
