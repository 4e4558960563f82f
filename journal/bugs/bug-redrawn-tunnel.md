# A drawing with one longer tunnel was taken for the same mine

**Found by** a tester of the operator's tools, a model. That tunnel's tags were drawn anew under their old ids, up to 2.4 m away. The shift was taken in place, and the
fleet's sums held both mines for good.

**Cause.** Another mine was one in which most tags are elsewhere, which allows for moved tags and for a recording's rough truth.

**Fix.** Between generated days the truth is exact and names its moved tags, so any other tag that is elsewhere refuses the day.

**Test.** `test_a_drawing_whose_last_tunnel_has_grown_is_another_mine_and_a_moved_tag_is_not`. **Cost.** A generated mine can't grow between shifts; it never could without harm.

**Since then** a drawn mine [keeps its tags as it grows](../drawn-mines.md), and the test asks for a refusal only where the tunnels lie elsewhere.
