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

**What failed.** With no limit on that wait, an hour of 3D in one post outlasted a client's time-out of 60 s. So after 15 s the rest is acknowledged at once.

**Left.** Beyond those 15 s, which are about 300,000 measurements in 2D and far fewer in 3D, a query still waits for all the rest in one step.
And a start takes the whole log as acknowledged. So a robot that is killed in the middle of such a post, or has lost its notes, answers 503 until it has
worked through the rest.

**Test.** `tests/robot/test_large_posts.py`.
