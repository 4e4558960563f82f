# Noisy odometry from keyframes was not covered

**Found by** the seeded small fleet 103149.

**How it showed.** Steps were 4.1 times noisier than they stated, and a pose was 7.5 sigma off.

**Cause.** Only an owner's chain showed its steps' noise, and steps from keyframes make none.

**Fix.** [The belief finds their jitter](../keyframe-errors.md#noise). That fleet is within 2.8 sigma.

**Tests.** `test_an_error_is_covered_with_steps_from_keyframes` and `test_a_sensors_error_among_keyframes_is_covered_with_any_camera`.
