# Another robot's backup becomes a robot's past

**Found by** a tester, a model, on real processes.

**How it showed.** Robot 0's backup is put in robot 1's place by mistake. `up --robots 2 --from` begins the shift, and only then exits with 1. From then on robot 1's own backup is refused, with the advice to empty the folder.
If it is emptied, the fleet feeds it robot 0's 1,594 measurements. It stalls, refuses its own log with 409, and advises a rename. With the right backup at once, all is well.

**Cause.** `Succession._read` never asks whose log a folder has. The ledger can't tell either, since the backup ends before its tip. So `earlier/1` gets robot 0's log.

**Fix.** A log that names another owner counts for nothing, and its robot is refused before anything is changed.

**Test.** `test_the_wrong_backup_does_not_become_a_robots_past`.
