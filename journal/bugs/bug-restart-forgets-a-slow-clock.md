# A restart forgets that a slow clock was put right

**Found by** a tester, a model, in a recorded run on real processes.

**How it showed.** A robot's clock was an hour slow while it drove, and was put right once it had parked. Its peer then gave its last pose a true `age_s` of 7 s.
The robot was restarted, and that age became 3,614 s. The peer's `peer_age_s` stayed an hour too high all along. In a fleet of four, a restart took it from 20 s to 3,630 s.

**Cause.** A step of the clock is known only to the life that saw it. A start infers steps from times that go back, so it misses one that went forward, and reports the pose by the old clock.
`State.stored` corrects only times that are too late.

**Fix.** The notes keep the steps. A later life keeps the last step forward only if the wall clock still leads the steady one by as much, so not after a reboot of its machine.
At first it dropped only a step that dated a measurement in the future. A tester, a model, undid a step of 20 s during a longer stop, and the age was then 20 s too low.

**The peers' ages** still stayed too high until the robot measured again, and so they did if a step back was undone while it was down. I had left that, since a robot can't tell a clock that is put right from one that goes wrong,
and a wrong step forward would make old information look new. But a holder can tell: nothing was stored after the holder had it. So a robot whose clock has been set says when it stored its newest shared measurement, by the clock as it is.
A holder takes a later time too, if that is no later than when its own evidence of that robot last grew. The newest life's word counts, where any old life's had.

| version | result |
| --- | --- |
| the bound is the holder's last step before the solve that first used that `seq` | Ages of 600 s too high were true, and 12 of 12 `clocks` schedules passed. But a holder that was asked while it caught up had no such step, and never took the word |
| **the bound is the step in which the evidence came** | It no longer depends on queries |
| the word is given only if the clock was set after the newest measurement | A robot that drives on said nothing, so ages stayed too high until its next piece was in use. That fits the 34 s that were seen among 40 robots in 3D, on busy cores. We did not run that fleet again |
| **it is given if the clock was set after the newest that is shared** | Ages are true within a flood of the correction |

A holder that lacks the owner's newest shared piece can't use the word, so its age stays too high until that piece comes. That is the safe side.

**Cost.** One more state for each step of a clock, about 8 B longer, and one time for each peer in the notes.

**Tests.** `test_a_restart_keeps_ages_true_after_a_slow_clock_is_put_right`, and those of parked and driving robots in `tests/engines/clustered/fleet/test_clocks.py`.
