# `protection_m` was null after any stop out of sight of tags

**Found by** a model, as a regression since 0.5.0.

**Cause.** Every stand that nothing checks counted as [a possible lift](bug-lift-beyond-its-protection.md), even one of two steps. A belief has no times for its peers' path.

**A fix that was undone.** The owner marked a raw piece whose stands had lasted under 8 s, and the level did not doubt those. But a checker, a model, froze the odometry for 5 to 7 s while the vehicle drove on.
The pose was up to 13.6 m off, with a level of 0.2 m. A wrong bound is worse than none.

**What stays.** After such a stop the level is null until something checks the path. A parked vehicle, one in a cage and one with frozen odometry post the same log.
Wheels that stick while the gyro follows a bend are not even taken for a stand, and get a level that is too low. That is open.

**Tests.** `tests/verdicts/test_frozen_odometry.py`.
