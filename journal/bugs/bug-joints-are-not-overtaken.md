# Small queries wait behind large ones

**Found by** a tester, a model.

**How it showed.** After a drive of 15 minutes, 20 calls of `/v1/joint` with 200 things each were sent, and then one `/v1/relative` of 13 ms. It waited 8.2 of their 8.3 s. The last 200 poses likewise waited for all of 20 calls of `/v1/poses?step=200`. Behind whole paths the wait is 0.4 s.

**Cause.** `robot/api/calls.py` gives every query the size 0, except `poses`. That one goes by the rows returned, and not by the path that must be worked through.

**Fix.** The worker ranks a joint query by its pairs, and poses by the path that they span.

**Test.** `test_a_small_query_overtakes_large_ones_that_give_few_poses`, on a made-up clock.
