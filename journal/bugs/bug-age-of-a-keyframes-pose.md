# A peer's pose from a keyframe was as old as the shift

**Found by** a tester, a model, in a recorded run on real processes.

**How it showed.** A robot posted steps from keyframes, and its camera looked at every other pose. Its peer's `/v1/robots` gave its last pose an `age_s` of 23 s,
where 3 s was true. The error is the whole shift so far. With steps from pose to pose, the age was right.

**Cause.** `Reporting.whereabouts` dates a pose by the step that leads to it within its run, and such a pose has none. It then takes `Path.seq_of`, which gives one of the
pose's sightings, or else seq 0. By reading, a sighting that is posted late makes the pose too young.

**Fix.** A pose that opens a run is dated by the measurement that first named it, whose seq its block now keeps. Blocks in older notes lack that, and are dated as before.

**Test.** `test_a_pose_from_a_keyframe_has_its_true_age`.
