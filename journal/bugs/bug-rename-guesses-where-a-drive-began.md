# `rename` guessed where a new drive began, and 63 measurements counted twice

**Found by** the model that built [trails](../trails.md), as what they left. A robot on a running backup is given some of its old log again, and then a new drive whose `t` runs on. No old neighbour has a trail.

**Cause.** The logs agree at one mark and differ at the next, and nothing lies between. `rename` cut at the earlier place, so the part that was posted again went to the new id too. Cutting at the later one would have left part of the new drive under neither id.

**Fix.** It refuses, names the two seqs between which the drive began, and asks for `--from`. The operator knows what was posted. It still needs no help if the drive opens with a prior, a start or a break, or if a trail shows the place.

**Cost.** None. A plain new drive on such a backup, with no part posted again, looks the same and is asked too.

**Test.** `test_without_a_trail_a_rename_asks_where_the_new_drive_began`.
