# K49: a wiped robot that was cut off while it fetched refused for 5 s more

**Found by** the project's own records.

**Cause.** It waited until its links counted as down. Giving up sooner had been rejected, since the wait could end only once, and one flap would have ended it.

**Fix.** The two are separate now. While every neighbour's answers are overdue, which takes about 1 s, the robot answers from what it has. If one is heard again, it goes back to fetching.

**Cost.** On a flapping link a client may see an answer, then 503, then a fuller answer.

**Test.** `test_a_wiped_robot_that_is_cut_off_while_it_fetches_answers_at_once`.
