# Seed 12000295: a slip is kept, and one true survey rejected

**Found by** the fault search.

**How it shows.** A robot's prior, a doubtful step and one survey are on one loop, which doesn't close. The step is false. The survey is rejected, 1.25 m from its tag. Both
conflicts are listed, so error bars cover the survey; the audit fails the answer for rejecting it.

**Why it stays.** A false survey gives the same measurements. If the step went instead, the rest of the path would hang on one tag, in a local frame. Nothing would then contradict
the survey, and a false one would be believed with tight error bars. We changed nothing.

**Tests.** `tests/virtual/test_even_sides.py`: one for the conflict, and an expected failure.

**Since then.** It is mended: two sightings side with the survey, so the step loses by [the one cost](../one-cost.md).
