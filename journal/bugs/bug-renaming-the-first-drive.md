# After the first of two drives is renamed, the fleet doesn't settle

**Found by** a tester, a model, with `driftmap robot` processes. The manual says "To keep both drives, rename either". The first, of 400 steps, is made
alone. The second, of 320 steps on a new disk, is made beside robot 1, which has eight closures to it. All stop, and the first disk is renamed with
`--from 0`. It meets robot 1, and 5 s later all meet. One true closure followed the first drive, and was rejected. The renamed robot and robot 1 are
still `catching_up` after 35 s, "evidence of 1 robots is on its way", though robot 1's map is whole and right. That happens without the closures too, but not if the second drive is renamed.

**Cause.** The closure followed because a move had no end. They didn't settle because both drives were posted in bulk, so their terms stayed records, and both began at `seq` 1.
The first drive's record had the higher revision, and replaced the second's. It was then cast out, and holders used the second's as a relic. Its owner still took it for flooded, so its peers waited for it for ever.

**Fix.** The closure has stayed since closures are tested against each drive. A term now counts as flooded only while a record that counts has it.

**Why no test showed it.** The virtual test gave the id 0 a disk again, but left its host dead, so that robot never started.

**Test.** `test_renaming_the_first_drive.py`. The steps above failed on real processes before the fix, and passed after it.
