# What an outcast had shared of its backup fell with it

**Found by** the fault search. Of 40 fresh schedules (`--aim new-drives`, from 7500), 12 failed. Ten of those were rerun on the code from before these fixes, and all failed there too.

**How it showed.** A robot on a backup shares the backup's end, and then a new drive. When it was cast out, peers lost that end until the rename, or for good if there was none.
In 7516 and 7530 closures on it were lost for good even so, since the life that `rename` runs told the path raw, where the fleet had it summed, and gave no pins.

**Cause.** Evidence fell with its author, whatever it rested on.

**A fix that was undone.** In [the patch](../inherited-evidence.patch), a record or term that has and needs nothing beyond the log that its author inherited keeps counting. Then 6 of 42 schedules from 7500 failed,
and none lost anything for good. But an outcast's telling now competed with the first drive's, and its owner can never restate anything. Within half an hour a tester, a model, had lost [closures](bug-outcasts-pin-displaces-the-first-drives.md),
and 119 and 704 of the first drive's measurements for good. That is worse than the bug.

Letting an outcast's conditionals give way cured only the closures. What I would try next is to choose without the outcast's items, and to add them only if nothing leaves.

**A second bug, which stays fixed.** With the patch, seed 7530 showed a robot that sent other records than its twin. A mapper that was made after the verdict, in the replay of a start, never got the spared records. No test shows that without the patch.

**Open.** Peers lack the backup's end until the rename, and so does the robot that ignores its log. Closures to the contested id can leave the map meanwhile.
In 7530 three closures still stay out for good, and 13 of the 40 schedules fail.
In 7519 a robot says "settled" while a closure in the backup waits for a robot that is stalled.

**Test.** `test_what_an_outcast_shared_of_its_backup_stays_in_the_map` and the next three.
