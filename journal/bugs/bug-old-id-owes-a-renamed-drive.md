# The old id owes the `seq`s of a longer drive that was renamed

**Found by** a tester, a model, on real processes.

**How it showed.** A client posts a new drive to a restored backup, which is renamed. The old id gets its whole first drive again, but a recorded shift is refused: "robot 1 has lost seqs 2819 to 2944". If the new drive is the shorter, the shift begins.

**Cause.** The ledger counted the new drive under the old id. `Succession._renamed_from` takes that back only if the fleet has a copy of the drive.

**Fix.** If the ledger ends just where a renamed drive does, it goes back to where that drive began, and the robots meet to say how far the old id had come.

**Test.** `test_the_old_id_does_not_owe_a_longer_drive_that_was_renamed`.
