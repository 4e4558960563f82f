# A replaced term was dropped before the receipt that made it needed

**Found by** fault schedules aimed at second lives (540115), once in 16.

**Cause.** A robot's second life flooded terms for seqs 1 to 664 and 666 to 1,210. It then came back on its first life's disk, whose log ends at 953, and flooded that life's term for 1 to 740, which replaced the first of them.
A shared sum had 1 to 740 too, so the holder dropped the replaced term as spent. The receipt that lifts 1 to 740 from the sum came some seconds later. By then nothing had 1 to 664, so the second life's cuts could not be used, and 259 measurements beyond the log were lost for good.

**Fix.** An owner's retained terms stay while a live term of its own is only partly covered, which takes two lives.

**Cost.** Holders keep those terms, and one floods them, until that term is used or withdrawn.

**Test.** `test_a_replaced_term_stays_while_the_next_of_its_life_waits_for_a_receipt`.
