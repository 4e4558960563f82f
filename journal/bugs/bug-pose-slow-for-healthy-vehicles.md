# `/v1/pose` is slow for some healthy vehicles

**Found by** a tester, a model, who was trying to break [the new quick pose](../quick-only-where-safe.md).

**How it showed.** A third of the calls waited if pose times varied by 10 ms. In 3D with no prior the median call took 0.3 to 0.5 s, and with ranges alone 1.2 to 1.4 s.

**Cause.** Steps were compared without their time spans. A tilt could be checked only in the mine's frame. A sighting with no bearing is put at its made-up one, and so disagrees.

**Fix.** A step may match the last one's speed instead of its length, and a tilt in a local frame is checked against the last solved one. Ranges alone still wait: a range that agrees can settle which mirror image is true, so it is not known to be safe. With uneven steps the solve itself now and then lists a conflict, and 6 of 380 calls then waited.

**Test.** `test_a_healthy_vehicles_calls_seldom_wait` and the test after it, in `tests/engines/clustered/fleet/test_every_route.py`.
