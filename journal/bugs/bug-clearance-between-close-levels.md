# A route through the rock between two levels was clear

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A route that sank to a level 9 m below had +1.49 m. By reading, a 2D map also counted the tags of another level, and a test confirmed that.

**Cause.** Each point was judged alone, and was in any tunnel within 5 m above or below it.

**Fix.** A point may be 1 m under its floor at most, and each point must be on the level of the one before. A tag that may be on either of two levels is not used.

**Test.** `test_a_route_cant_sink_through_its_floor` and `test_a_map_with_no_heights_counts_no_tag_that_may_be_on_another_level`, in `tests/clearance/test_drawings.py`.
