# A renamed backup erases the only whole log of a drive

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The disk of robot 1 dies, and `earlier/1` has all its 1,639 measurements. A backup with the first 820 is restored, and renamed with `--from 0`. The next shift is refused, so the backup is renamed once more, as the refusal advises. `up --from` then starts in place, and deletes `earlier/1` with no note. The map keeps the evidence, but the last 819 measurements are in no log.

**Cause.** `Departure` in `robot/departures.py` says where the moved drive began, but not where it ended. So `Succession` drops every copy from that `seq` on, even the part that the renamed disk never had, and even if the fleet has kept the drive under its old id.

**Fix.** The note says where the moved log ends, and a copy that goes further is kept whole. Feeding it to the old id is then no repost, since the holders have refused that move.

**Test.** `tests/fleet/test_old_backups_and_rough_maps.py::test_a_renamed_backup_costs_no_log_of_what_came_after_it`.
