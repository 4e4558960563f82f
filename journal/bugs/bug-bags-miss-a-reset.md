# A reset of the odometry is missed at a height, or after a short silence

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The odometry is reset to zero, but its base stays 1.2 m over the floor, or its driver is silent for 0.9 s as it starts again. No break is made and no note is given. A leap of up to 5.7 m becomes a step, and later poses are up to 6 m off in the first frame. The robot doubts that step, so its error bars did cover the error.

**Cause.** `_resets` in `formats/bags/odometry.py` wants a leap of five times the new position's distance from zero. That distance includes the height, and the way that was driven in the silence.

**Fix.** A reset is also a leap in plan, away from where the last speed would have taken it and beyond what braking explains, to a spot that it can have reached from zero meanwhile.

**Test.** `tests/formats/test_untidy_bags.py::test_a_reset_at_a_height_or_after_a_pause_is_a_break`.
