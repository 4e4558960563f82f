# A stuck inclinometer was believed on a ramp

**Found by** a tester, a model, on real processes.

**How it showed.** 17 of 29 stuck tilts were kept, and poses were 14 sigma off.

**Cause.** Each tilt was tested against its neighbours, which were stuck too.

**Fix.** Equal readings in a row stand or fall together. They fall if the gyro says that the robot has tipped meanwhile. All 29 are rejected, and poses are within 2 sigma.

**Test.** `test_a_stuck_inclinometer_is_not_believed_on_a_ramp`.
