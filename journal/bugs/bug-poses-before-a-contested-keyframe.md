# Poses between keyframes were not covered where wheels may have stuck

**Found by** a model, in a sweep of light fleets with keyframes.

**How it showed.** With a look every 3.6 or 5 s, wheels stuck or spun. The step to a later keyframe was rejected, and the earlier ones were listed as its rivals. Two poses were 28 and 29 sigma off.

**Cause.** A rival frees one step, from a keyframe to the next. The poses between those two hang from the first by steps of their own, so that rival moved none of them. But their steps have the same slip.

**Fix.** Each such pose of a robot's own is covered as far as any rival moves the next keyframe. Both fleets are within 2.5 sigma.

**Test.** `test_poses_between_keyframes_are_covered_wherever_wheels_may_have_stuck`, which was 40 sigma off.
