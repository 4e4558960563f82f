# Jitter in a part of a bag is not covered

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Odometry jittered by 0.1 m in 35% of a bag. Its steps got a sigma of 6 mm, and 70 of 200 were over 5 sigma off, the worst by 54. The code before the last fix refused the bag.

**Cause.** `_drift_by_jitter_m` takes one median over the stretch.

**Fix.** `formats/bags/jitter.py` measures positions and headings, in windows of 41 messages.

**Test.** `test_jitter_in_a_part_of_the_bag_is_covered`.
