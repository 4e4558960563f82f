# K49: a wiped robot that was cut off while it fetched refused for 5 s more

**Found by** the project's own records.

**Cause.** It waited until its links counted as down. Giving up sooner had been rejected, since the wait could end only once, and one flap would have ended it.

**Fix.** The two are separate now. While every neighbour's answers are overdue, which takes about 1 s, the robot answers from what it has. If one is heard again, it goes back to fetching.

**Cost.** On a flapping link a client may see an answer, then 503, then a fuller answer. That has [since gone](../troubled-disks.md).

**Test.** `test_a_wiped_robot_that_is_cut_off_while_it_fetches_answers_at_once`.

**Since then.** The test failed after changes that touched neither the fetch nor the stall. It had passed by luck: an earlier datagram happened to be unanswered at the cut. A robot that feeds
nobody naps for 0.125 s, which delayed its ask, lengthened its wait for the answer, and delayed its noticing. It now takes the short naps of a backlog while it refuses clients. In the test,
1.18 s became 0.98 s. Over 24 times of the wipe, the median went from 0.96 s to 0.84 s, and the worst from 1.80 s to 1.72 s, so three of those still take over a second.
Our first guess, the recount of a departed neighbour's offers, was wrong: the test failed without it too.
