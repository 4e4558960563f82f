# Wide headings reach through a drive's far wall

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A route ends 0.8 m inside the wall of a 4 m drive. It gets +1.05 m if two headings, 10 and 9 m wide, leave one spot on the other side. It gets +0.67 m if there is one heading whose legs each have their own width. With one heading of one width it gets -0.81 m.

**Cause.** `slabs_of` in `world/slabs.py` takes the widest other arm for the tunnel that is ended on, though that arm ends there too. And `_cut_at_a_far_wall` cuts only the slabs that have exactly the last leg's width.

**Fix.** Every arm stops at the far wall of each narrower tunnel that passes, but for what other arms have driven through it. Its slabs are found by following its centre line. In `tests/clearance/test_junctions.py`, 37 of 60 drawn junctions failed before. Where two headings leave one spot, the wider also ends on the narrower, which may cost a corner that is really open.

**Test.** `tests/clearance/test_mixed_widths.py::test_wide_headings_stop_at_the_far_wall`.
