# Messages that drop in a spin pass for a reset

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle spun at 0.8 rad/s at its origin, and 0.35 s of odometry were lost just before it faced zero. The path got a break and lost three sightings. The code before the last fix kept it whole.

**Cause.** `_turns_to_zero` compares two turns without their intervals.

**Fix.** The expected turn grows with the interval.

**Test.** `test_messages_that_drop_in_a_spin_are_no_reset`.
