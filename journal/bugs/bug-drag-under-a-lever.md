# A drag that is too small to restate leaves a pose 10.1 mm off. Open

**Found by** the fault search, in seed 37010 of `used-ids`. It fails in the same way at be734d71, and the used id seems to play no part.

**How it shows.** Robot 0 has some thirty closures on the last of its summed path, and then drives on where there are no tags. Its heading at the last pin is 0.24 mrad from the batch solution.
About 40 m further on that is 10.1 mm, or a sixteenth of the pose's sigma. The robot says "settled". The tags and the other robots are within 1 mm.

**Cause.** A [drag](../dragged-closures.md) is restated only if it would move a peer's pose by a quarter of what is promised, which is 0.25 mrad. That allows for no lever.
With `_FELT` in `closures/drags.py` at 2 or 0.5 in place of 5, the schedule passes. A fleet of over 100 robots has 8 at rest, so there a lever of 25 m could do the same.

**What I would try.** A lower limit for all would make every robot of a large fleet solve again. So divide the limit on the angle by the lever that hangs from the end, which the path already gives for promotions.

**Test.** `test_a_slight_drag_under_a_long_lever`.
