# `add` gives out the id of a robot that has left the input

**Found by** a tester, a model, on real processes. `1.jsonl` is taken out of a recording that robot 1 has been fed, and `up` resumes without that robot. `add` then gives the new vehicle the id 1, with the old
robot's disk, and its first post gets 409. If the file stays, the vehicle gets the id 2.

**Cause.** `Joining._unused` looks at the running robots, earlier shifts and closures, but not at the disks in the folder or at the ledger.

**Fix.** An id whose folder holds anything is not given out.

**Test.** `test_an_added_vehicle_gets_no_id_that_has_left_the_input`.
