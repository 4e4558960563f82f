# Two slips within five steps hid each other

**Found by** a fixer, a model, from reading the test for leaps.

**How it showed.** With one tag in view, two steps that were each 1 m too long, two steps apart, were not both rejected. Eight apart they were.

**Cause.** A leap is three times further from the mean of ten neighbours than any of those is. Each slip was among the other's neighbours. It also went
into the mean that was tried in the other's place.

**Fix.** The neighbour that is furthest from their median is left out, and no leap is mended from another. Three slips so close hide each other from this test, and are found as [a stretch](../false-odometry.md).

**Cost.** A few more true steps go to the judge by themselves where no tag spans them.

**Test.** `tests/engines/clustered/fleet/test_two_slips.py`.
