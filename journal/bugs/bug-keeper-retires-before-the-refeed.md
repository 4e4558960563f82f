# A wiped robot's partner retires before it can give the forces back

**Found by** a tester, a model. Two robots make closures to each other on Monday. Robot 0 then loses its disk, and Tuesday's input leaves robot 1 out.
Robot 0 stays `stalled`: "its poses lack the forces of 17 closures". Its poses were within 1.4 mm. The sound disk that has the forces is in the same
folder, and was at the meeting.

**Cause.** A robot is fed what it lacks only after the meeting, when those who retire have been stopped.

**Fix.** If anyone retires, the meeting first feeds each robot what its disk lacks, while the keepers are still there.

**Test.** `test_a_wiped_robot_gets_its_forces_from_one_that_retires`.
