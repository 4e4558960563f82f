# An export keeps the rough map of a dead robot

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A fleet starts from a prior that states 1 m, and is 2 m off. Robot 0 drives five steps out of range, and dies. Robot 1 then surveys three tags to 5 mm. `export` writes those tags 2 m off, with their old sigma of 1 m, and the two paths through one tunnel lie 2 m apart in the same frame.

**Cause.** `_in_agreement` in `fleet/results.py` teaches the leading robot only if the news moves a tag by four of its sigmas. The other paths have that news anyway, so the export mixes two maps.

**Fix.** The tighter of the two robots' error bars decides whether the map has moved.

**Test.** `tests/fleet/test_old_backups_and_rough_maps.py::test_a_dead_robots_backlog_brings_back_no_rough_prior`.
