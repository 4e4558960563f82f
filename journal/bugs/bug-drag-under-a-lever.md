# A drag that was too small to restate left a pose 10.1 mm off

**Found by** the fault search, in seed 37010 of `used-ids`. It fails in the same way at be734d71, and the used id plays no part.

**How it showed.** Robot 0 has some thirty closures on the last of its summed path, and then drives on where there are no tags. Its heading at the last pin was 0.24 mrad from the batch solution.
About 40 m further on that is 10.1 mm, or a sixteenth of the pose's sigma. The robot said "settled". The tags and the other robots were within 1 mm.

**Cause.** A [drag](../dragged-closures.md) was restated only if it would move a peer's pose by a quarter of what is promised, which is 0.25 mrad, or 5 tolerances. That allows for a lever of 10 m.
We had taken it for robot 0's own drag, whose lever its path would give. But robot 0 saw 0.7 tolerances. It was robot 3 that saw 3.3, and nothing in robot 3's log shows what hangs from robot 0.

| option | outcome |
| --- | --- |
| a limit of 2 or 0.5 for all | The schedule passes. But about one look in twenty has over 2.7, and each makes the whole fleet solve again |
| the end with the lever tells its peer | Not built. The lever grows after the closure is agreed, so it needs a new letter and a duty that outlasts restarts |
| the furthest pose of the peer's raw path | Not built. Path that is held at both ends, or by other robots, is no lever |
| **ask the belief** | Chosen. Raw path is flooded, so every belief has it. One solve says how far anything moves if the pins beside the two ends are turned |

That gives 31 m here, and the pose ends 2.8 mm off. The solve is made only for a drag of 1 to 5 tolerances. Nothing is sent or kept, and no closure is promoted for it.

**Left.** A cavity that has drifted by under one tolerance, 0.05 mrad, is never restated, and that is 1 cm after 200 m.
The rule that promotes closures near an end of summed path is what guards such levers. Twenty convoys with 40 to 300 m of untagged path beyond their closures were within 3.3 mm, before this change.

**Test.** `test_a_slight_drag_under_a_long_lever`.
