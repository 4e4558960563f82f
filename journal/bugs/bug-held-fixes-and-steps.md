# A held position fix was believed, and so was a repeated step

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle gets a fix each second for 10 s, and enters a tunnel with no tags. Its receiver then repeats the last fix for 30 s. In three of four drives some of those were kept and true steps were rejected.
Poses were 20 to 47 sigma off, and `/v1/pose` 50 to 82 m. Conflicts were listed, but their covers fell short. Without the repeats, nothing was rejected.

Likewise, an odometry driver repeats its last step for 10 s, among tags that are 5 or 10 m apart, in a winding tunnel. In three of three drives, poses ended 6 to 11 sigma off with no conflict.
In two, no step was rejected, and sound tags were disputed instead.

**Cause.** Not traced. Nothing notices that the values repeat digit for digit, which noise never does, so each counts as a new measurement. [A detector that hangs](bug-frozen-detector.md) is of the same kind.

**Fix, for fixes.** The owner rejects a prior that equals those just before it, once its steps have taken it further from the first than noise explains. The later equal ones stay out, even if it parks.
The way must be at least half direct, since a vehicle may post its dock's pose at every visit.

**A regression,** found by a tester, a model. A vehicle posted its dock's pose each second while its wheels spun. The false steps then proved the true priors held, and tags were 79 sigma off, where a conflict had covered them.
So a fix now counts as held only if another value came before it, and the wheels have not halted since it first came. Sightings need the second too: a parked vehicle's gyro had cost a steady camera 640 of them.
A sensor that hangs while its vehicle stands is therefore judged as it was before.

**Steps.** Encoders repeat their counts honestly at a steady speed, so equal steps prove nothing. They are not rejected, but [covered](../one-cover.md), as is a sensor that hangs at a halt.

**Tests.** `tests/verdicts/test_held_readings.py` and `tests/verdicts/test_sensors_that_repeat_themselves.py`.
