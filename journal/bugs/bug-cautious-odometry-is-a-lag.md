# Cautious odometry gave a sound camera a lag

**Found by** a tester, a model, on real processes.

**How it showed.** Odometry that stated three times its noise gave a lag of −1.5 to −2 ± 0.24 poses, on four seeds of four.

**Cause.** A lag's slope was the fitted step into each pose. Fitted values are free of the residuals' noise only if all noise is as stated.

**Fix.** The slope is the mean of ten steps on each side, whose noise cancels by symmetry. A step that differs from that by more than noise keeps its own value.

**Test.** `test_cautious_odometry_gives_a_sound_camera_no_lag`.
