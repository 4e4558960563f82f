# X5: a full disk ended the whole fleet

**Found by** the operator's tester, a model. With the disk full, the input's next fault ended `up`, and a stopped fleet could not resume.

**Cause.** Failures to write `fleet.json` and `run.json` were let through in four places, and caught in one.

**Fix.** No write that a running fleet can do without raises. `fault` and `status` need `fleet.json` all the more then, so it is written in
room that it already has: a resuming fleet renames the old one to its draft, and if no draft can be made it is written over, unindented.

**Test.** `tests/fleet/test_resuming.py::test_a_fleet_with_no_room_takes_faults_and_resumes`, which refuses every new file in the folder.
**Cost:** on a full disk a reader may catch `fleet.json` half written.
