# A restart forgets that a slow clock was put right

**Found by** a tester, a model, in a recorded run on real processes.

**How it showed.** A robot's clock was an hour slow while it drove, and was put right once it had parked. Its peer then gave its last pose a true `age_s` of 7 s.
The robot was restarted, and that age became 3,614 s. The peer's `peer_age_s` stayed an hour too high all along. In a fleet of four, a restart took it from 20 s to 3,630 s.

**Cause.** A step of the clock is known only to the life that saw it. A start infers steps from times that go back, so it misses one that went forward, and reports the pose by the old clock.
`State.stored` corrects only times that are too late.

**Fix.** None yet. The notes could keep the steps.

**Test.** `test_a_restart_keeps_ages_true_after_a_slow_clock_is_put_right`.
