# `/v1/pose` makes up a frame for keyframe odometry

**Found by** a tester, a model.

**How it showed.** 198 of 200 poses were all zeros with no variance, each in a frame of its own.

**Cause.** A step from any pose but the newest was taken for a break in the path.

**Fix.** The track is a tree of recent poses, so a step may start at any of them. Only a solve names a frame.

**Test.** `test_a_healthy_vehicles_calls_seldom_wait` and `test_every_route_agrees_with_a_full_solve`, in `tests/engines/clustered/fleet/test_every_route.py`.
