# A power loss takes a peer's news that is over 5 s old

**Found by** the last independent checker, a model, with 40 real robots and a library that drops all unsynced writes.

**How it showed.** A driving robot used a peer's survey, and the peer died. The robot lost power 8, 10 or 12 s later, and came back "settled" without the survey. After 25 s, or after a plain kill, it kept it.
No acknowledged measurement is lost, since the peer's own disk still has it.

**Cause.** A robot synced its archive before its own sums went out, and when it settled or stalled. Otherwise it left that to the system. The fault search's machines flush every 5 s, which is where the manual's figure came from, but Linux may wait 30 s.
With no flush by the system at all, 2 of 30 schedules failed.

**Fix.** Every 3.5 s a robot that has had news saves what it has heard, and syncs its caches' write-ahead files. A real robot that drives alone synced 17.0 s apart at most, and now 3.9 s. None of those 30 schedules fails.

| option | result |
| --- | --- |
| sync news before each use | Reasoned. Every query would wait for the disk, and a timer keeps the promise |
| sync in a step, as at settling | Reasoned. Steps would wait for it, and a robot that only relays has few |
| a timer, in the task that writes the log's ceiling | Built first. With the sync held, a post of 22,500 measurements was never acknowledged. It also woke the disk of a robot at rest |
| **a timer, with a task and a thread of its own, and only after news** | Posts and queries go on while the sync is held |

**Cost.** Nothing is sent or kept. The save takes the place of one that was made every 4 s. Each file's sync took about 1 ms on a thread, in the median. Four hundred robots make 230 to 340 more syncs a second, beside the two for each post.

**Tests.** `test_a_power_loss_takes_no_news_that_is_over_five_seconds_old`, and `test_a_robot_flushes_its_caches_unasked_and_nothing_waits_for_that` on a real process.
