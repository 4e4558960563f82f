# Simulated twins in two tunnels pass for one vehicle

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two bags with equal odometry and frame names, and no tag in common, were refused. The code before the last fix read them.

**Cause.** `require_two_vehicles` takes only a shared tag as proof of two vehicles.

**Fix.** Bags with the same odometry and frames are refused, unless one sensor's frame has other sights in each.

**Test.** `test_simulated_twins_may_drive_two_tunnels`.
