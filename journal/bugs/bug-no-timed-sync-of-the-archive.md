# A power loss takes a peer's news that is over 5 s old. Open

**Found by** the last independent checker, a model, with 40 real robots and a library that drops all unsynced writes.

**How it showed.** A driving robot used a peer's survey, and the peer died. The robot lost power 8, 10 or 12 s later, and came back "settled" without the survey. After 25 s, or after a plain kill, it kept it.
No acknowledged measurement is lost, since the peer's own disk still has it.

**Cause.** A robot syncs its archive before its own sums go out, and when it settles or stalls. Otherwise it leaves that to the system. The fault search's machines flush every 5 s, which is where the manual's figure comes from, but Linux may wait 30 s.

**Not tried.** It was found after the last change to the source. `Front._must_sync` could also hold once the archive has had unsynced news for 5 s. That costs 80 syncs a second among 400 robots, and changes what frozen schedules lose, so it needs the whole suite and the main job.

**Test.** `test_a_power_loss_takes_no_news_that_is_over_five_seconds_old`.
