# Poses beside a slip were not covered with keyframes

**Found by** the seeded small fleets 3283, 100705 and 100864.

**How it showed.** One or two poses were 27, 34 and 9 sigma off.

**Cause.** The owner covers the steps around a verdict by fitting its chain, and steps from keyframes make none. A slip spoils all later steps from its keyframe alike, so those outvote the true step into it.

**Fix.** A cover of the three keyframes around a rejected step brought the three within 3.3 sigma. [One cover for all sensors](../one-cover.md) has replaced it, and does as well.

**Test.** `test_a_slip_that_its_owner_cannot_test_is_covered`.
