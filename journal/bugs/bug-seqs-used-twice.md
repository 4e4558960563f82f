# L10, X4: a further shift on a disk that was restored, destroyed or damaged

**Found by** the operator's tester, a model. After a restored backup, `--from` posted new measurements under used `seq`s. After a
destroyed disk it refused every shift, even one without that robot.

**Cause.** A robot's own disk was the only witness of how far its log had reached, and every robot that ever worked needed one.

**Fix.** `fleet/folders/ledger.py` notes each robot's mark as it ends, and once a second. It is on disk only after an orderly stop, so it is
never stale. Without it, as after a kill or in a folder of 0.2.0 or 0.3.0, the robots are started, and their evidence is the witness.
A log that is short is made whole from `earlier/` and the last input, and its robot is fed that first. What only a client had is
lost, and that robot alone is barred until it is posted again. The last input is no longer needed at all.

**Tests.** `test_a_disk_that_is_behind_is_fed_what_it_lacks_first` and the next two in `tests/fleet/test_succession.py`, and
`tests/fleet/test_next_shift.py::test_an_old_disk_is_noticed_from_its_peers_evidence_and_a_destroyed_one_is_retired`.

**Cost.** Each log is read twice before a shift, in place of once.

**Found on the way.** With a retired robot's log lost for good, the audit called its evidence "never made", and broke promises 3 and 4.
No batch solution exists then, so they are unchecked, and the exit code is 3.
