# A fleet's backup, copied over a later folder, used `seq`s twice

**Found by** the operator's tester, a model, as a lead. Then repeated with real processes.

**How it showed.** A fleet is backed up. In the next shift a robot is added, which measures nothing. The backup is copied over
the folder, which leaves that robot's disk, and a further shift begins. The others gave new measurements the `seq`s whose
evidence the added robot held: it was 11 mm off, and the audit failed three promises.

**Cause.** The backup brings its own `used-seqs.json`, which agrees with its logs, so the robots did not meet first. A robot
that the file doesn't name was vouched for if its log was empty. But its archive need not be.

**Fix.** Such a robot is vouched for only if it has no files. Otherwise the fleet meets, and the shift is refused with the `seq`s
that the backup lacks. An added robot with a log already led to that. **Cost:** a meeting, in this case alone.

**Test:** `tests/fleet/test_restored_fleet.py`.
