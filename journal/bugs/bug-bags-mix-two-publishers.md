# Two publishers of one odometry are mixed

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The wheels' driver and a filter both publish `odom` to `base_link` on `/tf`, 1 m apart. Half the steps then leap between the two paths, and a tag is 1.1 m and 4 sigma off. The only note speaks of a reset, and `run` exits 0.

**Cause.** `formats/bags/odometry.py` takes all rows of one topic and pair of frames for one path, and never asks whether it leaps to and fro.

**Fix.** Nothing in a bag says which node sent a transform, so odometry that leaps back in over a tenth of its messages is refused, and the message names the setting. Two publishers that are under 10 cm apart still pass.

**Test.** `tests/formats/test_untidy_bags.py::test_two_publishers_of_one_odometry_are_not_mixed`.
