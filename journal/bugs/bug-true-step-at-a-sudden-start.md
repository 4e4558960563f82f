# A true step at a sudden start was rejected

**Found by** a tester, a model.

**How it showed.** After a turn on the spot a robot drove off at 4 m/s. Its first step was 1.3 sigma off, and was rejected.

**Cause.** An odd step is refuted by a χ² of only 11, if a smooth step fits that much better. Between such unlike neighbours the smooth step has sigmas of 44 cm, and takes in the stated one. So the test merely freed three numbers, against the gate for one.

**Fix.** That low gate is only for a step that stands out from the smooth one. Any other must fail the ordinary gate.

**Test.** `test_a_true_step_after_a_turn_on_the_spot_is_kept`.
