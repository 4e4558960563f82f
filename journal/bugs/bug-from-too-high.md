# A `rename --from` that was too high left measurements out

**Found by** a tester, a model. With a `seq` that was 50 too high, the new drive's first 50 measurements stayed with the old id, where they don't count.

**Cause.** The command checked only that the `seq` was not too low.

**Fix.** It refuses a `seq` beyond the one by which a mark, a break or the evidence shows that the logs differ.

**Left.** A robot that has not heard of the first drive must take the operator's word. Those measurements are then only in `FOLDER/robot-ID/`.

**Test.** `test_a_seq_is_refused_by_which_the_new_drive_is_known_to_have_begun`.
