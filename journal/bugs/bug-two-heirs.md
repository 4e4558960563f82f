# Two sums absorb one, and settled neighbours disagree

**Found by** frozen schedule 28, once [the first pin's fix](bug-opening-pin.md) had changed its timing.

**How it showed.** After an old disk and a split, two settled neighbours held the same sums and receipts, yet a tag's variance differed by 0.25%. A restart did not change that.

**Cause.** Each side of the split had absorbed one sum into another. A receipt that was addressed to it went to whichever heir the robot had read last, so robots lifted terms from different sums.
The missing rule was that a lookup depends only on the sums that are held.

**Wrong guesses.** I first suspected the random blends that cover unstated noise, and then the standby copy. Comparing the two robots' claims showed that they used different terms.

**Fix.** A robot remembers every heir, and takes the highest name among those that it holds. Lifting the term from both heirs was not tried.

**Tests.** `test_the_heir_of_a_sum_does_not_depend_on_the_order_of_arrival`, and that schedule.
