# A robot that retires without a sound log hands nothing over

**Found by** a tester, a model, on real processes, from an earlier tester's lead. Robot 1 works a recorded shift out of range, loses its disk, and is left out of the next shift. That shift's map has
none of its 821 measurements, though the fleet's folder has them all, and `run` exits with 0. The same happens if only the end of its log is damaged, and its archive is sound. With a sound disk, all 821 are handed over.

**Cause.** `Claim._follow` brings to the meeting only the robots in `Succession.sound`. A log is made whole in `earlier/` after the meeting, and only robots that stay are fed from there.

**Fix.** `earlier/` is filled before the meeting, which feeds from it. A robot with no sound log comes on an empty stand-in disk, so that its damaged one stays as it is. What only its archive held of other robots is not handed over.

**Test.** `test_a_robot_that_retires_without_its_disk_hands_over_its_kept_log`.
