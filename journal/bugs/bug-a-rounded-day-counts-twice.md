# An old day that was saved with fewer digits passed for a new shift

**Found by** a model that read the code. `--from` took a recording that another program had rounded to six places, and every measurement counted twice.

**Cause.** A repeat was known only by the hashes of exact values.

**Fix.** Each step also gives a *gait*: its length in decimetres, and which of its values are above the last step's. Rounding rarely changes that, and noise decides it.

**A wrong guess.** The first version used the windows of exact values: 16 of eight steps. A gait has under a bit for each noisy axis, so by arithmetic two
honest days of a large fleet would have agreed by chance. It now takes about 50 gaits, and equal ones in a row count as one, since steady driving is the same every day.
A shorter overlap that was rounded again still passes.

**Test.** `test_a_day_that_was_rounded_again_is_not_taken_for_a_further_shift`.
