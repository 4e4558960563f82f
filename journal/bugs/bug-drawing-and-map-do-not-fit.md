# A drawing that did not fit its map gave no reason

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A plan with no heights, on a 3D map at 400 m, gave every route minus infinity. So did `mine.origin`. In degrees, a portal that was cut 3 m further out turned -1.02 m into +0.41 m.

**Cause.** Nothing compared the drawing with the map. A drawing in degrees is measured from its own first vertex, and a robot does not know which vertex its map was measured from.

**Fix.** `clearance/misfits.py` raises an `InputError` that names the heights or the origin. It first guessed a shift from the tags too, which failed both ways. [The fleet's grid](../fleets-grid.md) replaced that.

**Test.** `test_a_drawing_that_is_not_where_the_map_is_says_why`, and `tests/clearance/test_grids.py`.
