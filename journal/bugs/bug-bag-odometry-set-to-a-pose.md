# Odometry that is set to a pose is bridged

**Found by** a tester, a model, on real processes.

**How it showed.** A bag's odometry leapt by 70 m in one message, as after a relocalisation. A picture in that interval was placed along the leap, and one pose ended 22 m and 980 sigma off, with no conflict.

**Cause.** Only leaps to zero were breaks. Three earlier fixes had each added a way to recognise zero. The missing rule was that a move which no vehicle can have made is a break, wherever it ends.

**Fix.** A move is held against those before and after it, with an allowance for braking. It is a leap if it is five times farther from both than the third largest such miss within 3 s.
That spares drivers that repeat stale poses, and jitter. To move too little is never a leap, since drivers also stamp late. The test for zero stays, as it also works amid jitter and after a pause.

Leaps of under about 10 cm or 0.1 rad, and those that come several times in a few seconds, stay ordinary steps for the robot to judge. The public bags have the same breaks as before.

**A tester broke the first fix twice.** It went by the mean interval, so one long silence gave a sound bag up to 61 breaks. Gaps now stay out of that mean.
And a rare stale pose was followed by a leap. A move may now make up for what the last second fell short of, at the speed of the move beside it.
A second try found breaks at a heading that was stale by itself, at a stale pose under braking, and at one wild message. Position and heading are now judged apart, and a wild message is dropped.

**Test.** `test_odometry_that_is_set_to_any_pose_has_one_break_there`, and beside it `test_an_untidy_driver_or_a_hard_stop_is_no_leap`.
