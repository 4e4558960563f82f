# A sharp camera left its robot with no calibration

**Found by** a tester, a model, on real processes.

**How it showed.** A 5 mm camera that was one pose late left tags 122 sigma off. A tag size 2.5% wrong, beside rough wheels, left them 35 sigma off.

**Cause.** A fit was dropped if any step's χ² was over 2.3, since a step usually hides most of its error. Beside a sharp camera it doesn't, so every sound fit was dropped. We had guessed that one linear correction was too few, but further rounds changed nothing. The tag size had a second cause: the one gap that showed it had one disputed tag, and only gaps with two counted.

**Fix.** Each step is held against the typical one. A gap with one disputed tag counts if it is off by just the suspected share.

**Test.** `test_a_sharp_cameras_lag_is_covered` and `test_a_wrong_tag_size_is_covered_on_a_robot_that_shares_little_ground`.
