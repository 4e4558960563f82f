# W17: a pose that only a `start` declared was denied

**Found by** the clients' tester, a model.

**How it showed.** A parked robot had posted only a `start`. A peer with three closures to that pose was `stalled`, and left them out.

**Cause.** The engine held measurements back until one had a dimension.

**Fix.** Until then they take the peers' dimension, and are kept in case the robot's own turns out to differ. A robot that has heard
nobody lists its `start` as evidence, but has no dimension to give the pose in.

**Cost.** None.

**Test.** `tests/engines/clustered/fleet/test_start_only.py`.
