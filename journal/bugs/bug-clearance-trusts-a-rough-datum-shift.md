# A rough datum shift moves the walls with no word

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A drawing in GDA94 is saved as WGS 84 for the fleet, and later as GDA2020 for the walls, each time by PROJ's default. A route whose clearance is -0.79 m then gets +0.73 m, and `is_origin_assumed` is false. A fleet in AGD84 gives +0.32 m if its drawing is saved as WGS 84 by another of EPSG's shifts.

**Cause.** `Grid.taken` in `world/grid.py` uses whichever shift PROJ offers, though PROJ rates these at 3 m, and lacks the best grid for the second. `export` warns of a missing grid, and `clearance` does not. Further shifts use the same function.

**Fix.** A drawing on another datum is shifted on to the ends of the map's tunnels (`world/datum_shifts.py`), for walls and further shifts alike. If no two ends agree on a shift, it is refused. PROJ's own rating was not used, since it gives 1 m even to shifts that are null in every program.

**Test.** `tests/clearance/test_datum_shifts.py::test_a_rough_datum_shift_makes_no_rock_clear`.
