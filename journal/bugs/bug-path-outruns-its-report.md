# `/v1/robots` gives an old pose, off the batch, if a path outruns its report

**Found by** a tester, a model. **It is open.**

**How it showed.** On real processes, with no fault. A vehicle drives for 44 s at 1.5 m/s among tags 8 m apart, sights each in 30% of its poses, and stops. Its steps state 5 mm and 1 mrad.
Its contact with a parked peer ends after the datagram that brings its last path, and it does not come back. The peer says "settled" and uses the path up to pose 439.
But `/v1/robots` gives pose 300, at 27 mm and 1.9 mrad from the batch of that evidence. Another seed gave 13 mm, and a third stayed within the limits. If the contact lasts, it gives pose 439 within 1.1 mm.

**Cause.** A report rides in the robot's state, which travels apart from the terms and may come later. `located` works a report out from the path up to its pose, so it knows nothing of
later sightings, which move that pose in the batch. `last_poses` gives it however much later path the belief uses.

**One way is mended.** In schedule 6379 a power loss took a report and left its path, and the next life said nothing until its own first piece. It was wiped before that. A new life now reports at once
if it knows of no report as new. `test_a_start_reports_the_pose_whose_report_a_power_loss_took` shows that.

**Tried.** At a stop the report waits until its robot is done, so that the stop costs one record. In the test it is 40 ms behind the path. Sending it at once closes that gap there, but the two still travel apart,
and each of 400 robots would flood one more record while the fleet already misses its 30 s. A report of a pose far enough back would be right with or without later path, but some seconds older for every caller. Neither is in.

**Test.** `test_a_peers_last_pose_is_at_the_batch_if_the_contact_ends_just_after_its_last_path` in `tests/engines/clustered/fleet/test_recorded_finds.py`.
