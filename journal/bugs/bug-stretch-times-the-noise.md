# A wrong tag size left poses 7 sigma off beside a sharp camera

**Found by** the seeded small fleet 100630.

**How it showed.** The tag size was 6% wrong, and the robot had found that. Its poses' ellipses were up to 1.7 m long, but swung round along the path, and where they lay across the error of 0.4 m they missed it.

**Cause.** A pose's cover is the sum of two moves: that of the variables which it hangs from, and its own stretch between them. The first is stated over `noise_scale`, by which every answer is later multiplied. The second was not.
With a sharp camera that scale was 18, so the small move swamped the large one, and turned the cover away from it.

**Fix.** Both are over the scale. The worst pose is 2.1 sigma off.

**Test.** `test_a_drawn_fleet_that_has_missed_the_truth`.
