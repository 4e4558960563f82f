# An emptied robot was fed from an input that had since been corrected

**Found by** a tester of the operator's tools, a model. A robot refused a glitch, the operator corrected it and resumed, and a day later
the robot lost its disk. It was fed the glitch again, and took nothing of the new day.

**Cause.** A resumed first shift runs on the original input, and kept the copy from its first start.

**Fix.** The copy is made again if the two differ.

**Test.** `test_an_empty_disk_is_fed_from_the_input_as_it_was_corrected`. **Cost.** A resumed recording is read twice more.

**What failed.** The last tester, a model, showed that the first fix replaced a whole copy with a recording that had been cut short. A copy that reaches a log's end now stays if the new input doesn't (`test_a_recording_that_was_cut_short_does_not_replace_the_whole_copy`).

**Still open.** If the robot's folder is lost before that resume, the copy is replaced all the same, since the check goes by the disk's mark. It should go by the ledger too. It has no test.
