# Steady braking was a conflict

**Found by** a model, in the control of a test for moved tags.

**How it showed.** A sound robot with four poses a second braked to rest. Its last step was doubtful, and its status listed a conflict.

**Cause.** A step is odd if it is beyond both its neighbours. The last has none after it, and was held against the two before. Under steady braking it is always beyond those, by 20 sigma at that rate.

**Fix.** None: the bug is open. Letting the last step also go on as the two before it lead mended it, in four lines of `odd_steps`.
But schedule 28 of `tests/virtual/test_minorities.py` then gave a `protection_m` of 6.8 mm where the batch has 7.3. It does so without that change too, at another radio loss, so the change seems only to bring that bug out. I had no time to trace it, and undid the change.
A [second try](../steady-braking.patch) passed its own test and failed schedule 28 in just the same way, so it waits for that bug.

**Test.** `test_with_no_knock_nothing_is_in_doubt`, which is expected to fail.
