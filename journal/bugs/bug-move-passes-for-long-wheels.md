# A tag's move along the tunnel passes for long wheels

**Found by** a tester, a model, who compared drives before and after [the fix for long wheels](bug-long-wheels-move-a-tag.md). That fix caused it.

**How it showed.** The last of four tags moved 30 cm between the passes of two sound robots. It had been disputed, and now was not. Its error bars still covered both places.
The dispute was lost in 2 of 60 such mines.

**Cause.** `_is_miscalibration` allows each robot a wheel scale with a sigma of 10%, and a gyro's bias, and those explain enough of the move. Without it the test passes.

**Open.** `test_the_last_tags_move_along_the_tunnel_is_disputed` is an expected failure.
