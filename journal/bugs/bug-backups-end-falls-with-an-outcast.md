# What an outcast had shared of its backup fell with it

**Found by** the fault search. Of 40 fresh schedules (`--aim new-drives`, from 7500), 12 failed. Ten of those were rerun on the code from before these fixes, and all failed there too.

**How it showed.** A robot on a backup shares the backup's end, and then a new drive. When it was cast out, peers lost that end until the rename, or for good if there was none.
In 7516 and 7530 closures on it were lost for good even so, since the life that `rename` runs told the path raw, where the fleet had it summed, and gave no pins.

**Cause.** Evidence fell with its author, whatever it rested on.

**Fix.** Each outcast has a last seq up to which its log is that of a standing ancestor. A record or term that has and needs nothing beyond that keeps counting, and peers keep the ends of such closures.
Of 42 schedules from 7500, 6 now fail, and none loses anything for good.

**A second bug.** Seed 7530 then showed a robot that sent other records than its twin. A mapper that was made after the verdict, in the replay of a start, never got the spared records. It now does.

**Left.** In 7516 and 7530 the robot that ignores its log lacks the backup's unshared end until the rename. In 7506 and 7525 closures to the contested id leave the map. In 7539, 18 measurements at the backup's very end do, which I did not trace.
In 7519 a robot says "settled" while a closure in the backup waits for a robot that is stalled.

**Test.** `test_what_an_outcast_shared_of_its_backup_stays_in_the_map` and the next.
