# A robot that was catching up used a renamed drive under both ids

**Found by** the fault search, in seed 1002 of `used-ids`.

**Cause.** Sums, the old id's last word and the new id's records travel apart. The old sums and the new evidence could both come before the word that casts out the old.

**Fix.** The new evidence itself names the lives that it supersedes: in the head of each sum that it joins, and in the first chapter of each life. A belief leaves out what those lives made,
until the rename itself is known and has been judged (`identity/superseded.py`).

**Options that lost,** by reasoning. Casting those lives out at once would drop peers' closure ends, though the rename may be of a mere copy. Holding back the new evidence would take
shared sums out of a belief that was right.

**The old test was wrong.** It required that the old sums are never used. But a robot that has only them and the old life's records holds just what any robot held before the rename, and must use them.
Its replacement requires that no belief has both ids, in six orders of arrival for summed and for raw path, and that the last has only the new one.

**Test.** `test_a_robot_that_is_catching_up_never_has_a_renamed_drive_under_both_ids`. **Cost.** About 7 B for each superseded life, once in each sum and life of the renamed robot.
