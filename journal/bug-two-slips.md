# Two wheel slips within five steps hide each other. Open

**Found by** the model that fixed [slips among sparse tags](bug-slips-among-sparse-tags.md). With one tag in view and two slips of 1 m, two steps apart, both are kept, and 35 true
sightings are rejected. Eight steps apart, both are rejected, and nothing else.

**Cause.** A leap is tested by putting the mean of its neighbours in its place, and asking whether all is then quiet. With a second leap among them it is not.

**Not tried.** Replacing all the leaps in a window at once, by the median.

**Test.** `test_two_slips_close_together_are_both_rejected`, an expected failure.
