# Right drawings were refused

**Found by** a tester, a model, on real processes.

**How it showed.** Three tags in a passing bay that was not drawn got every route refused as shifted. Tags on a roof 5.5 m high got a drawing refused for its heights.

**Cause.** A shift was guessed from any three buried tags. No roof could be over 5 m, and the heights were judged by the route's own tags alone.

**Fix.** The guess is deleted: see [the fleet's grid](../fleets-grid.md). A tag with no floor within 5 m under it may hang up to 3 m higher than its tunnel is wide. Heights are refused only if no tag of the whole map fits them.
The cost is that tags of an undrawn level within that height count as in sight. A drawing has no roofs, so nothing tells the two apart.

**Test.** `test_tags_in_a_bay_that_is_not_drawn_refuse_no_route` and `test_tags_on_a_high_roof_are_seen_and_those_of_a_level_that_is_not_drawn_are_not`.
