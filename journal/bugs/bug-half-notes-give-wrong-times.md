# Half of the notes pass for all, and early poses get wrong times

**Found by** a tester, a model, by reading, and then on real processes.

**How it showed.** One page of a stopped robot's `notes.sqlite` was zeroed. The robot started, drove on and was restarted. It then said "settled", and gave
each of its first 3,001 poses the `t` of pose 3,001, up to 150 s too late. Its output named no damage. In one folder, 4 of the 23 pages had this effect.

**Cause.** A start reads neither the history nor the free list, so a write may be the first to meet the damage. `_Notes.write` then deletes the file, and the same life
fills a new one with only its later notes. Their stamp fits the log, so the next start takes them for whole. The path checks its own notes and is rebuilt.
`PoseTimes` does not notice that its first pages are missing, and looks the early poses up in a later page.

In virtual time, such a robot also stayed `stalled` without the forces of 154 closures to a dead peer, though a keeper was in reach. It gets them back if all its notes are lost.

**Fix.** That life now marks its later notes as partial, and the next start does without them all, as if they were lost. Ending the life would have served too, at the cost of a restart.

**Test.** `test_poses_keep_their_times_after_a_write_meets_a_bad_sector`.
