# An old day that was saved with fewer digits passed for a new shift

**Found by** a model that read the code. `--from` took a recording that another program had rounded to six places, and every measurement counted twice.

**Cause.** A repeat was known only by the hashes of exact values.

**Fix.** The steps are also hashed to a millimetre. A window that matches counts only if its first step really is the other's, rounded. 
An overlap of a few dozen steps still passed, so single steps are now compared too, by the rule for [a row that beats chance](bug-few-repeats-in-a-new-day.md). Two of five overlaps of twelve steps with four places
passed even then, since rounding twice moves one value in twenty to the next millimetre. Cells whose edges end in 444... cured that. A handful of steps can still pass, as one or two exact values can.

**A wrong guess.** The first fix hashed a *gait*: which of a step's values are above the last step's. Rounding rarely changes that, and by arithmetic 50 gaits could not agree by chance.
A tester at once had true days refused. With noise on one axis a gait just alternates, and on a fixed route the driving decides it. Nothing had compared the values themselves.

**Test.** `test_a_day_that_was_rounded_again_is_not_taken_for_a_further_shift`.
