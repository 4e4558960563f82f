# T2: a large post was one step of the engine, and the robot was silent meanwhile

**Found by** the tester of stress, a model.

**How it showed.** After 2.5 hours of measurements in two posts, a map waited over 20 s, and the peer lacked half of them 30 s after their
acknowledgement.

**Causes.** Two loops in that step were quadratic, and were mended first. What was left is 60 µs a measurement, or 24 s for the largest body.
An answer must hold all that is acknowledged, and a post was acknowledged eight times faster than that. So no order of work could answer sooner.

**Fix.** A post is still stored whole and at once. But it is acknowledged 2,000 measurements at a time, and never more than 20,000 ahead of
the engine's last step. Its reply comes when all of it is. The status, `now` and the engine go by what is acknowledged, so a query waits for one
part. A run of small posts is held back in the same way.

**Not built.** Answers from a part of what is acknowledged, or 503. Each breaks a promise.

**Cost.** The reply to a post takes as long as the engine needs to come within 20,000 measurements of it, which is five minutes of one robot's
data. A robot that is fed as it drives never waits. A replay that outruns the cores is now held back at the feeder.
A client that limits the whole time of a call, and not its silences, may give up. The post is stored by then, and repeating it is safe. A wiped robot takes its log
back at only 400 measurements a second until it has fetched the map.

**What failed.** With no limit on that wait, an hour of 3D in one post outlasted a client's time-out of 60 s. We then acknowledged the rest after 15 s, which brought
the long step back. But a time-out is nearly always for a silence, and JSON may begin with blanks. So a reply that waits now sends one every 2 s, and there is no limit.

Replying early with a lower `acknowledged` would have been true too. It was dropped because clients take a 200 for the whole batch.

**After a kill.** A start took the whole log as acknowledged, and worked through it before it answered. We tried a synced note, while a post is held back, of how far the
acknowledgements can have got. A start replayed that much, and held back the rest again.

That alone gained little, which only a real process showed. An engine does no work until it has caught up with its neighbours, so its steps took no time, and each let in
20,000 more. A step now says when it has put its work off.

| an hour of 3D in one post, one run each on busy cores | before | after |
| --- | --- | --- |
| longest wait for a map, both at once | 9.2 s | 5.2 s, for the first part |
| first map after a kill 6 s into the post | 75 s | 11 s; 22 s with the note alone |

**That note was taken out again.** The last tester, a model, filled the disk during a post. The note could not be renewed, the next start
believed the old one, and an answer had 40,000 of 85,477 acknowledged measurements. The fault was in the order: the robot acknowledged whether or not the note was written.

The *ceiling* is now in `log.mark`, where it is overwritten in place, and is raised before each acknowledgement. It names the log's last `seq`, so any later post voids it,
and an ordinary post writes none. If it can't be raised it is cut off the file, and a start takes the whole log. If that fails too, the robot acknowledges no more and says `stalled`.
It costs one sync for each step of a post that is held back. The table is of the note, and was not measured again.

**Left.** The part is a count, so a query's wait still follows the speed of the core: it was 10 to 21 s on one that gave a quarter of its time. A robot that has [lost its notes](bug-start-without-notes.md) reads its whole log.

**Tests.** `tests/robot/test_large_posts.py` and `tests/engines/clustered/fleet/test_post_after_a_start.py`.
