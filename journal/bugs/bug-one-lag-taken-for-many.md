# `/v1/joint` takes one camera's lag for many independent errors

**Found by** a tester, a model.

**How it showed.** A robot drives at 3 m/s with a camera that is one pose late, which closures have shown. Each of 100 poses in a joint answer is within 1.1 sigma. But by the joint covariance their mean is 9.7 sigma off, and `/v1/relative` gives one step a sigma of 205 mm, where 2 mm is right.

**Cause.** `Answers._plain` in `engines/clustered/answers/answers.py` adds `Poses.doubts` as diagonal blocks, with no correlation between poses.

**Fix.** None yet: the bug is open.

**Test.** `tests/engines/clustered/fleet/test_planners_covers.py::test_a_joint_answer_takes_a_cameras_lag_for_one_error`, which is expected to fail.
