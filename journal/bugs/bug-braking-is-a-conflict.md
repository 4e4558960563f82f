# Steady braking was a conflict

**Found by** a model, in the control of a test for moved tags.

**How it showed.** A sound robot with four poses a second braked to rest. Its last step was doubtful, and its status listed a conflict.

**Cause.** A step is odd if it is beyond both its neighbours. The last has none after it, and was held against the two before. Under steady braking it is always beyond those, by 20 sigma at that rate.

**Fix.** The last step may also go on as the two before it lead.

**Test.** `test_with_no_knock_nothing_is_in_doubt`.
