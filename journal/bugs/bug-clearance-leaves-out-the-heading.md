# The clearance left out the map's heading

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A dock's heading was good to 3°. At 35 m down a bare tunnel the clearance was +0.9 m, where the batch left -2.3 m.

**Cause.** The vehicle was given its tag's ellipse, however far from that tag it was.

**Fix.** The joint covariance of two tags gives the heading's error, and its correlation with the nearest tag's. That is carried along the lever to each point. The case now has -3.46 m, of which about 1 m is the usual drift.

**Test.** `test_a_dock_that_is_good_to_three_degrees_leaves_no_more_room_than_the_vehicles_own_poses_do`, in `tests/clearance/test_margins.py`.
