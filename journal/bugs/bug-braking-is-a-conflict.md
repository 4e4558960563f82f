# Steady braking was a conflict

**Found by** a model, in the control of a test for moved tags.

**How it showed.** A sound robot with four poses a second braked to rest. Its last step was doubtful, and its status listed a conflict.

**Cause.** A step is odd if it is beyond both its neighbours. The last has none after it, and was held against the two before. Under steady braking it is always beyond those, by 20 sigma at that rate.

**Fix.** The last step may also go on as the two before it lead.

That was tried twice before, and undone each time, since schedule 28 of `tests/virtual/test_minorities.py` then gave a `protection_m` of 6.8 mm where the batch has 7.3.
That is [another bug](bug-level-a-little-low.md), which the schedule shows or hides by its timing. With today's timing it passes.

**Test.** `test_with_no_knock_nothing_is_in_doubt`.
