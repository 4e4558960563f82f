# Small queries wait behind large ones

**Found by** a tester, a model.

**How it showed.** After a drive of 15 minutes, 20 calls of `/v1/joint` with 200 things each were sent, and then one `/v1/relative` of 13 ms. It waited 8.2 of their 8.3 s. The last 200 poses likewise waited for all of 20 calls of `/v1/poses?step=200`. Behind whole paths the wait is 0.4 s.

**Cause.** `robot/api/calls.py` gives every query the size 0, except `poses`. That one goes by the rows returned, and not by the path that must be worked through.

**Fix.** None yet: the bug is open.

**Test.** `tests/robot/test_sharing_a_robot.py::test_a_small_query_overtakes_large_joints`, which is expected to fail.
