# After the first of two drives is renamed, the fleet doesn't settle

**Found by** a tester, a model, with `driftmap robot` processes. The manual says "To keep both drives, rename either". The first, of 400 steps, is made
alone. The second, of 320 steps on a new disk, is made beside robot 1, which has eight closures to it. All stop, and the first disk is renamed with
`--from 0`. It meets robot 1, and 5 s later all meet. One true closure followed the first drive, and was rejected. The renamed robot and robot 1 are
still `catching_up` after 35 s, "evidence of 1 robots is on its way", though robot 1's map is whole and right. That happens without the closures too, but not if the second drive is renamed.

**Cause.** The closure followed because a move had no end. Why they don't settle is not traced.

**Fix.** The closure has stayed since closures are tested against each drive. `test_closures_to_the_second_drive_stay_with_it` failed before that.

**Open.** They still don't settle. No test shows it: like steps settled in virtual time, and under `up`.
