# A closure to an outcast went to the first drive

**Found by** a tester, a model, on real processes. A robot with no prior or shared tags had closures to a second drive. Once that was cast out they joined it to the first, and its tags were 50 m off with a sigma of 4 cm.
The first fix's opposite mistake cost 4 of 5 old closures when a stranger was renamed.

**Cause.** No test can relate paths that share no frame, and nothing said which drive had pinned the pose.

**Fix.** [A holder floods an outcast's pins](../closures-by-evidence.md).

**Test.** `test_two_drives.py`, `test_nor_is_a_closure_guessed_before_the_rename` and `test_closures_that_only_the_first_drive_had_heard_...`.
