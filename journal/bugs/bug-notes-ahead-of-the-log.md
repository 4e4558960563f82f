# X3: both advised repairs of a damaged log crashed the robot at every start

**Found by** the operator's tester, a model.

**How it showed.** After "delete log.mark", or a backup copied over the folder, the robot died with an `IndexError` at each
start. With the log lost altogether it said that its log differed, though it was given the same measurements. A backup
copied over an undamaged killed folder was sometimes refused as malformed.

**Cause.** Two.
1. The engine's notes say where in the log each block of path is, and were believed without a look at the log.
2. A clean stop leaves no `-wal` files, so a backup has none, and copying it over a killed robot's folder leaves the newer
   ones there. SQLite applies a write-ahead file to whatever database lies beside it.

**Fix.** With the engine's notes the robot writes the last `seq` that the engine had, and the time at which that was stored.
If the log has no such entry, all notes are dropped and worked out again. Notes of 0.3.0 have no such stamp, and are judged by
the engine's `replay_from`. A clean stop leaves empty `-wal` files, so a copy replaces the newer ones. The messages say to
put a backup *in place of* the folder, which also works for backups that 0.3.0 made.

**Test.** `tests/engines/clustered/fleet/test_shortened_log.py`, and the backup in `tests/robot/test_reading_logs.py`.
One case of `test_front.py` required notes that were ahead of the log to reach the engine; it requires the opposite.

**Cost.** One more row of 20 bytes with each write of notes. Dropped notes lose the forces of dead peers' closures, as
lost notes do.

**Wrong guess.** I first read `replay_from` after the stored records were in, as the contract says. By then the engine had
compared its marks with the missing log, decided that it differed, and forgotten the notes, so they looked harmless.
