# With a rough gyro in 3D, robots gave no map, or one 11 m off

**Found by** the tester of plain use, a model.

**How it showed.** Two robots with honest odometry of 30 mrad a step, and a sharp tag sensor. On two of five seeds they were unsettled after 60 s, or `stalled`, and a map took over 20 s.
One answer in mid-shift was 11.4 m from the batch.

**Cause.** Every fit of a chain starts from dead reckoning. Over 750 steps that had drifted by more than a radian, so fits stopped at false minima, and screening looked for the fault again and again.

**Fix.** Where a chain's heading may drift by over 0.1 rad, the first guess corrects each step by the tags that are seen from both its ends (`chain/steering.py`). It is only a guess, so no answer depends on that limit.

**What is left.** Sightings that are never made from two poses in a row correct nothing.

**Cost.** None with the usual gyro. The tester's two worst cases settle in 4 and 8 s on real processes. Its 11 m answer was not rerun.

**Wrong guess.** One robot in a straight tunnel, in virtual time, was right without the fix, and only slower. So the test is of the fit itself.

**Test.** `tests/engines/clustered/test_steering.py`.
