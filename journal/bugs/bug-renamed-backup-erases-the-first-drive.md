# Renaming a backup erases what the vehicle drove after it

**Found by** a tester, a model, with two `driftmap robot` processes. A vehicle is backed up after 1,227 measurements, and shares 1,228 more. The backup is
restored, and given a new id with `rename --from 0` before it has heard a peer. The manual says that `rename` refuses a `seq` that would cost the first drive anything, but it
succeeds. The peer then drops the 1,228 measurements and 4 of its 11 tags, and says "settled". No log has them any more.

The same happens with a backup of a running robot, after a new drive out of range, and with a `seq` that is only 50 too low. Nothing is lost if `--from` is the end of the
backup. The command is refused if the backup has heard a peer first.

**Cause.** `Marks._in_common` knows only the lives in the backup's own archive, so it can't see that the life which it renounces went on. The holders can see that, and cast the life out anyway.

**Fix.** The command can't tell: renaming the first drive's own disk gives it the very same inputs. So the holders judge each move, by the rule that the command used (`Lineage.in_common`).
A life's sums can't be cut at a `seq`, so the whole life stays, and the copy is cast out under its new id. That robot stalls, and a second `rename` moves just what it has added (`test_copied_drives.py`).

**Test.** `test_renaming_a_backup_costs_the_first_drive_nothing`.
