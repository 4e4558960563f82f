# `/v1/joint` took one camera's lag for many independent errors

**Found by** a tester, a model.

**How it showed.** A robot drove at 3 m/s with a camera one pose late. Each of 100 poses in a joint answer was within 1.1 sigma, but their mean was 9.7 sigma off. `/v1/relative` gave one step a sigma of 205 mm, where 2 mm is right.

**Cause.** The lag was added as diagonal blocks. The shifts by the calibration and the tag size were likewise independent between windows.

**Fix.** Each of the three is one column across all the poses of an answer.

**Test.** `test_a_joint_answer_takes_a_cameras_lag_for_one_error`.
