# A restart forgets that a slow clock was put right

**Found by** a tester, a model, in a recorded run on real processes.

**How it showed.** A robot's clock was an hour slow while it drove, and was put right once it had parked. Its peer then gave its last pose a true `age_s` of 7 s.
The robot was restarted, and that age became 3,614 s. The peer's `peer_age_s` stayed an hour too high all along. In a fleet of four, a restart took it from 20 s to 3,630 s.

**Cause.** A step of the clock is known only to the life that saw it. A start infers steps from times that go back, so it misses one that went forward, and reports the pose by the old clock.
`State.stored` corrects only times that are too late.

**Fix.** The notes keep the steps. A later life keeps the last step forward only if the wall clock still leads the steady one by as much, so not after a reboot of its machine.
At first it dropped only a step that dated a measurement in the future. A tester, a model, undid a step of 20 s during a longer stop, and the age was then 20 s too low.

`peer_age_s` stays too high until the robot measures again. Its peers could raise the time by its word, as they lower it. But a robot can't tell a clock that is put right from one that goes wrong,
and a wrong step forward would then make old information look new, for good if the robot died. Too high an age is the safer error, so that was not built.
For the same reason, a step back that is undone while the robot is down leaves ages too high. Both are the expected failures `test_a_parked_robots_peers`.

**Test.** `test_a_restart_keeps_ages_true_after_a_slow_clock_is_put_right`.
