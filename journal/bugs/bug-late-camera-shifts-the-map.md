# Tags didn't cover a late camera whose prior was taken in motion

**Found by** a tester, a model, on real processes.

**How it showed.** A 2D camera was one pose late, and the prior was taken at 2.5 m/s. The status said that the lag was covered, but tags were 0.3 m and 6 to 8 sigma off in two of four seeds.

**Cause.** The published lag widened only poses. The prior's pin had been issued before the lag showed.

**Fix.** The owner also publishes the most that the lag holds back a pose with a prior. Every belief covers the move of that robot's priors by so much.

**Test.** `test_tags_cover_a_late_camera_whose_prior_was_taken_in_motion`.
