# A fleet that was killed once forgets a lost disk's day

**Found by** a tester, a model, on real processes.

**How it showed.** `up` is killed, resumed, played out and stopped in order. Robot 1, which was out of range, then loses its disk. The next shift calls it "added", feeds it none of its 1,640 measurements, which `input/` has, and exits with 0. Without the kill, it is fed them all.

**Cause.** A `Ledger` that finds no file never writes one. `Succession` then knows only the `seq`s that peers hold, and takes no more from the last input.

**Fix.** A running fleet writes how far each log has reached to `seen-seqs.json`, every second. After a kill that is the least that was used. Taking the whole last input instead would feed a robot what it never had, and then refuse that part as a repeat.

**Test.** `test_a_fleet_that_was_killed_once_still_feeds_a_lost_disk`.
