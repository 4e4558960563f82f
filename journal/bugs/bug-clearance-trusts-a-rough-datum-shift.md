# A rough datum shift moves the walls with no word

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A drawing in GDA94 is saved as WGS 84 for the fleet, and later as GDA2020 for the walls, each time by PROJ's default. A route whose clearance is -0.79 m then gets +0.73 m, and `is_origin_assumed` is false. A fleet in AGD84 gives +0.32 m if its drawing is saved as WGS 84 by another of EPSG's shifts.

**Cause.** `Grid.taken` in `world/grid.py` uses whichever shift PROJ offers, though PROJ rates these at 3 m, and lacks the best grid for the second. `export` warns of a missing grid, and `clearance` does not. Further shifts use the same function.

**Fix.** None yet: the bug is open.

**Test.** `tests/clearance/test_datum_shifts.py::test_a_rough_datum_shift_makes_no_rock_clear`, which is expected to fail.
