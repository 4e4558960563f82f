# An edited drawing left the fleet's grid

**Found by** a tester, a model, on real processes.

**How it showed.** A drawing in degrees that was rounded to 7 decimals was refused as another mine. Of 32 moves of the example mine's portal, 16 had a route in rock called clear. `Walls.read` also ignored `mine.origin`.

**Cause.** Each reading of a drawing chose a grid afresh, from its own first vertex.

**Fix.** A further shift is read onto the earlier grid, and robots pass that grid to their clients: see [the design](../fleets-grid.md).

**Test.** `tests/clearance/test_grids.py`.
