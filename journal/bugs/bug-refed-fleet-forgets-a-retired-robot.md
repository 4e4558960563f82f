# Disks that were fed again never get a retired robot's kept log

**Found by** a tester, a model, on real processes.

**How it showed.** Robot 1 retires on Tuesday, and `robots/` is then lost. Tuesday's command is given again, which feeds robot 0 its log.
On Wednesday the map has none of robot 1's 1,230 measurements, and 3 tags of 8, though `earlier/1` has them all. `run` exits with 0, and has no note of it.
Without the resumption, the map is whole. The same happens if robot 1's folder has been removed, and robot 0 is wiped during Tuesday's shift.

**Cause.** `Succession.lacking` in `fleet/folders/succession.py` hands over the logs of robots that retired earlier only if no log of the last shift is whole.
A log that was fed again is whole, though its archive began empty. This is what [the earlier fix](bug-retired-log-is-not-handed-over-again.md) left open.

**Fix.** A log can't vouch for a map, so the robots are asked. They meet anyway after a log has gone back, and every kept log that their evidence then falls short of is handed over in a second meeting.
Feeding every kept log after each kill was the other option. It needs no second meeting, but repeats work that is nearly always needless. The resumed shift itself still lacks that log.

**Test.** `test_a_retired_log_is_handed_over_to_disks_that_were_fed_again`.
