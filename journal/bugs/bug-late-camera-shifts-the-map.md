# Tags don't cover a late camera whose prior was taken in motion

**Found by** a tester, a model, on real processes.

**How it showed.** A plain 2D camera was one pose late, and the robot took its prior at 2.5 m/s. That shifts the map by one step.
It kept that speed for 16 s. In the end the status said that the lag was covered, but tags were 0.2 to 0.3 m and 8 to 12 sigma off in all three seeds.
With the prior taken at rest, no tag was over 2.1 sigma off.

**Cause.** By reading, the published `Camera.lag` widens only poses. Tags are covered only by what their terms knew when they were summed, and the first term may be summed before the lag shows.

**Open.** `test_tags_cover_a_late_camera_whose_prior_was_taken_in_motion` in `tests/verdicts/test_late_and_odd_posts.py` is an expected failure.
