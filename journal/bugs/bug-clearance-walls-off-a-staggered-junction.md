# A staggered junction is walled off

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Two cross-cuts of 6 m end on a drive of 4.5 m from opposite sides, 10 m apart. A route down the middle of one gets -2.12 m. If they are 20 m apart it gets +0.76 m.

**Cause.** `_cut_at_a_far_wall` in `world/slabs.py` picks slabs by their width and not by their line. So it takes a slice out of any other tunnel of that width that crosses the wall within two widths.

**Fix.** A wall cuts only the slabs that are reached along the centre line that ends there.

**Test.** `tests/clearance/test_mixed_widths.py::test_a_staggered_junction_is_open`.
