# An emptied robot was fed from an input that had since been corrected

**Found by** a tester of the operator's tools, a model. A robot refused a glitch, the operator corrected it and resumed, and a day later
the robot lost its disk. It was fed the glitch again, and took nothing of the new day.

**Cause.** A resumed first shift runs on the original input, and kept the copy from its first start.

**Fix.** The copy is made again if the two differ.

**Test.** `test_an_empty_disk_is_fed_from_the_input_as_it_was_corrected`. **Cost.** A resumed recording is read twice more.

**What failed.** The last tester, a model, showed that the first fix replaced a whole copy with a recording that had been cut short. A copy that reaches a log's end now stays if the new input doesn't (`test_a_recording_that_was_cut_short_does_not_replace_the_whole_copy`).

That check went by the disk's mark, so the copy was still replaced if the robot had lost its folder. It now goes by the ledger too, and keeps a copy whose fed part was edited. After a kill there is
no ledger, and then any copy stays that the new input is a mere beginning of (`test_the_copy_of_what_a_lost_disk_was_fed_stays`).
