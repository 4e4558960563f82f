# `/v1/robots` gives an old pose, off the batch, if a path outruns its report

**Found by** a tester, a model.

**How it showed.** On real processes, with no fault. A vehicle drives for 44 s at 1.5 m/s among tags 8 m apart, sights each in 30% of its poses, and stops. Its steps state 5 mm and 1 mrad.
Its contact with a parked peer ends after the datagram that brings its last path, and it does not come back. The peer says "settled" and uses the path up to pose 439.
But `/v1/robots` gives pose 300, at 27 mm and 1.9 mrad from the batch of that evidence. In 40 drawn drives of that kind 31 were off, by up to 16 mm and 5.4 mrad.

**Cause.** A report rides in the robot's state, which travels apart from the terms and may come later. It was of the last pose of the shared path, and later sightings move that pose by nearly its own sigma.
So one report needed two answers: one for a holder with the later path, and one for a holder without.

**Fix.** Given the tags, a path soon forgets. So a report is of a *steady* pose: the newest whose correlation with the end of the shared path is under 0.1. It is right with or without later path.
But the newest pose is promised, so a report has both at a stop, and on the way while at most 32 robots are in reach. A holder gives the steady one only if its belief has path beyond the newest.
A stop's state already says at which seq that path begins. A report on the way says so itself, behind a flag that older words never set, so they read as before.

| option | result |
| --- | --- |
| send the report at once at a stop | It closes the gap of 40 ms in the test, but the two still travel apart, and 400 robots flood one more record each |
| both poses in every report on the way | Built. None of 40 drives was off. It costs 1.8 B a robot-second, which is about 7% of every link at 400 robots, and a second window of path for each report. A holder that has heard only a stop's report stays off |
| the same, with the second pose as a difference | Only its id, its time and its first tag shrink, by about 5 B of 24. That would still be 5% |
| the second pose once a minute | Reasoned. A holder with no such report has no right answer, and one with it goes back by a minute |
| only the steady pose, at a stop too | Built. A stopped robot's newest pose is never listed, which failed 3 of 140 schedules |
| the steady pose on the way, and both at a stop | None of 24 drives was off, and the worst had 2.2 mm and 0.13 mrad. Half of them had stopped and driven on. But it failed schedule 6379 (below) |
| that, and the judge owes the newest pose only 6 s after a log has come back | Built, and reverted. A second reader rejected it as an easing, since the release before passed without it |
| both poses in one of every `ceil(reach / 32)` reports | Reasoned. Any report may be a robot's last, so a large fleet could be promised no more than without it |
| the last mark's seq in place of a seq of the report's own | Reasoned. It saves a few bits, but a report that can't be renewed rides on with later marks, and would then give a pose that has moved |
| **both at a stop, and on the way with up to 32 robots in reach** | It passes 6379 with the judge unchanged. By the 7% at 400 robots, it costs at most 0.6% of a link |

**Cost** with the steady pose alone on the way, as in a large fleet, for 8 robots of `underfold` and 3 of `levels`, over 65 s, in one run each:

| | 2D, before | after | 3D, before | after |
| --- | --- | --- | --- | --- |
| a state on the way, B | 36.8 | 38.3 | 61.5 | 66.2 |
| a state at a stop, B | 38.4 | 58.5 | 70.0 | 124.7 |
| the age of its pose when it is sent, s | 1.4 | 3.8 | 1.3 | 6.1 |
| CPU for a report, ms | 4.2 | 6.1 | 9.8 | 17.5 |

That is 0.1 B a robot-second on the way, and 8 kB on a link when 400 robots stop. Both poses come from one window, which is half as long again as before. A state replaces the last, so nothing more is kept.
In a small fleet a state on the way is about as long as one at a stop.

**The reverse case** showed in one of 60 fresh schedules of `second-lives` (27003017). A slow robot's piece is shorter than a pose's hold, so its steady pose lies in the piece before. A holder that had that piece, and the word, but not the last piece,
gave the pose 0.86 of the batch's sigma. Giving an earlier word there would make a dead vehicle's last place 15 s older. So such a word also has the pose's spread by the path up to it alone, which takes a second window, but only after a short piece.

**Schedule 6379** showed what the steady pose alone loses. A robot is wiped as it drives, so its last report is of the steady pose 801, while its peers hold its path up to 871. It is fed again,
and 0.45 s later a settled peer, which has yet to hear of that, is asked for the newest pose. The wrong guess was that a report on the way is always followed by another.

**Large fleets** kept that fault for a while, since they reported only the steady pose. Now every report has both, and a fleet of over 100 [floods fewer of them](../fewer-states.md).
Its neighbours get the rest, and one of them floods the last if the robot is lost. That takes up to 10 s, and until then distant robots give an earlier pose, which is right, with its own id and time.

That was still wrong after a wipe, since the new life says at once that it is done, and distant robots were then settled with a pose that was 32 s older. Holders take turns by the number of their neighbours with lower ids,
but those need not be the lost robot's neighbours, so the first turn was often nobody's. Now the two neighbours that it had chosen as witnesses don't wait after a start. That is at most two more records for each start in a fleet of over 100,
and they are withdrawn with the robot's next report. For all neighbours to flood at once would cost as many records as it has neighbours (`test_no_robot_is_settled_with_an_earlier_pose`).

A report by release 0.6 or earlier has no steady pose, and is given as it is until its robot reports again.

**An earlier way** to the same symptom was mended before. In schedule 6379 a power loss took a report and left its path, and the next life said nothing until its own first piece. A new life now reports at once
if it knows of no report as new (`test_a_start_reports_the_pose_whose_report_a_power_loss_took`).

**Tests.** `test_a_peers_last_pose_is_at_the_batch_if_the_contact_ends_just_after_its_last_path`, and `test_a_report_is_at_the_batch_for_a_holder_of_later_path_that_has_heard_no_other`, whose cases were 6 to 17 mm off before. `test_search.py` has schedule 6379.
