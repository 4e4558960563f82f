# Tags were seen through a pillar, and not on a narrow tunnel's walls

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** Behind 2.5 m of rock, a bare tunnel had +1.9 m and was not blind. In a simulated tunnel under 3.75 m wide, every route was blind and had minus infinity.

**Cause.** Three points of a line of sight were tried. A pillar fitted between them. The simulator hangs tags 2.5 m from the centre line whatever the width, so in a narrow tunnel the third point was in the rock.

**Fix.** The whole line must lie in the level's free space. It ends at the spot on the wall that is nearest to the tag, which may be 1.5 m behind that wall. Moving the simulator's tags would have changed every drawn mine's shift, and real walls are not where they are drawn either.

**Test.** `test_no_tag_is_seen_through_a_thin_pillar` and `test_tags_a_little_behind_the_drawn_wall_are_seen`, in `tests/clearance/test_drawings.py`.
