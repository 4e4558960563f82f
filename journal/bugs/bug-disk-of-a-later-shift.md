# A disk from a later shift goes unnoticed by `--from`

**Found by** a tester, a model, on real processes.

**How it showed.** The fleet's folder is restored from Monday's backup, and robots' disks are Tuesday's, because they survived or have later backups.

- With a scenario, the next shift takes Tuesday's seed again. Of robot 0's 3,881 steps and sightings in use, 1,274 are copies, so that day counts twice. `run` exits with 0.
- With a recording and one later disk, the robots don't meet first. Robot 1 acknowledges 512 measurements under `seq`s that robot 0 holds, and then refuses the rest. The map is 14 mm from the batch solution.
  Without `used-seqs.json`, that shift is refused with exit code 2.

**Cause.** Nothing notices a log that is longer than the folder's records say. `Entries.vouch_for` in `fleet/folders/ledger.py` compares only the last measurement that it saw.
`Succession._summary` takes the whole log for the last scenario's, so `recorded` stays false, and `check` skips the test for repeats.

**Fix.** The ledger vouches for no log that has grown since it was closed, so the robots meet. A log that ends after the last input did counts as recorded, so the next day is tested for repeats. Both scripts are now refused with the cause.

**Tests.** `test_a_later_disk_is_not_fed_its_own_day_again` and `test_the_robots_meet_if_one_has_a_later_disk`.
