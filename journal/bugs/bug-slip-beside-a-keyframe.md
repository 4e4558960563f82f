# Poses beside a slip were not covered with keyframes

**Found by** the seeded small fleets 3283, 100705 and 100864.

**How it showed.** One or two poses were 27, 34 and 9 sigma off.

**Cause.** The owner covers the steps around a verdict by fitting its chain, and steps from keyframes make none. A slip spoils all later steps from its keyframe alike, so those outvote the true step into it.

**Fix.** `beside_slips` covers the poses of the three keyframes around a rejected step, by as much of its error as each pose's own sightings allow. The three are within 3.3 sigma. The verdicts are as before.

**Test.** `test_a_slip_that_its_owner_cannot_test_is_covered`.
