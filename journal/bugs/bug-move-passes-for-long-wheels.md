# A tag's move along the tunnel passes for long wheels

**Found by** a tester, a model, who compared drives before and after [the fix for long wheels](bug-long-wheels-move-a-tag.md). That fix caused it.

**How it showed.** The last of four tags moved 30 cm between the passes of two sound robots. It had been disputed, and now was not. Its error bars still covered both places.
The dispute was lost in 2 of 60 such mines.

**Cause.** `_is_miscalibration` allows each robot a wheel scale with a sigma of 10%, and a gyro's bias, and those explain enough of the move. Without it the test passes.

The owner had measured its wheels to 0.45%, but a piece keeps little of that. And the first robot's `/v1/nearby` was 22 sigma from the new place.

**Fix.** Where an owner has an estimate, its size is the sigma of that scale. Of 30 such mines, 8 would have lost the dispute, and 1 does. None of 30 drives with wrong wheels disputes a tag.

**Test.** `test_the_last_tags_move_along_the_tunnel_is_disputed`.
