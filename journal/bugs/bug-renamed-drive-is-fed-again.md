# A renamed drive is fed to its old id again, and counts twice

**Found by** a tester, a model, on real processes. A fleet of `up --robots 2` has had a further shift. Robot 1 is renamed to 2 with `--from 0`, its folder is moved, and the fleet
continues with `--from` and one more robot, as the manual says. The old id is fed its whole log again from `earlier/`. Every robot counts the 1,639 measurements under both ids,
and says "settled" with sigmas that are 0.78 of the batch's. That doesn't happen if the fleet has no copy of the log.

An operator can be led to do the same by hand. A backup from before the rename stalls, and its status says "empty its folder, and post the same measurements as before". Those are acknowledged, and count twice.

**Cause.** `Succession._read` takes a disk that was renamed for one that was lost. Nor does a robot or a holder notice that a new life of the old id has the same log as the life that moved.

**Fix.** `rename` notes in the folder what it has moved, with checksums, and a further shift cuts its copies of that drive there. Comparing the logs alone would take two
made-up drives that begin alike for one. `test_a_renamed_drive_is_not_fed_to_its_old_id_again` shows it.

A client may also post the drive to its old id. A later life that has all the moved life's first marks is cast out as a copy (`test_a_renamed_drive_counts_once_if_it_is_posted_to_its_old_id`).
One equal mark would not do, since two drives may begin with the same hundred surveys. 
A drive that began on a backup has its marks at other `seq`s. A life whose log agrees with them all now marks those too (`test_nor_does_a_drive_that_began_on_a_backup_count_twice`).
The first version of that renounced every life of the copy's log, and so erased the backup's own drive. Only the copy and its heirs go now.

**A beginning alone** still counted twice, as 300 measurements did in a test, since a copy needed every first mark up to seq 511. Now it needs those that it is long enough to have, as far as one beyond the drive's first step.
Two drives may begin with the same surveys and prior, but equal steps are no chance. That costs nothing (`test_nor_does_its_beginning_alone`, for 8 to 511 measurements).

**Fewer than eight** were still not known. A holder has marks at the first prior and the first step, but can't tell which is which, and a first step of zero is no proof either: two vehicles may stand at one dock.
But `rename` has the log. So its last word has the mark at the drive's *first reading*, which is its first sighting or closure, or its first step that moves. A life that agrees with that marks it too, and is a copy from there on.
That is 5 B, once for each rename. Having every life mark its first reading would also catch a copy that died before the rename, but would cost each start a mark, and often a record.

What comes before the first reading can't be told from a second vehicle's log, and adds nothing to the map: equal surveys count once anyway, and a prior that nothing is tied to moves no tag.
`test_a_vehicle_that_has_only_stood_at_the_same_dock_is_no_copy` has that other world. Renames by earlier releases have no such mark, and keep the rule above.
