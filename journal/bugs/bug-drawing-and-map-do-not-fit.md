# A drawing that did not fit its map gave no reason

**Found by** a tester, a model, on real processes of release 0.5.0.

**How it showed.** A plan with no heights, on a 3D map at 400 m, gave every route minus infinity. So did `mine.origin`. In degrees, a portal that was cut 3 m further out turned -1.02 m into +0.41 m.

**Cause.** Nothing compared the drawing with the map. A drawing in degrees is measured from its own first vertex, and a robot does not know which vertex its map was measured from.

**Fix.** `clearance/misfits.py` raises an `InputError` that names the heights, the origin, or the shift that the tags show. **One case is still open:** tags can't show a shift along a lone straight tunnel, or one of under 1.5 m. A portal 3 m further out and a face 3 m further on then give the same metres. To close it, robots must store and serve the drawing's grid.

**Test.** `test_a_drawing_that_is_not_where_the_map_is_says_why` and the two `test_a_portal_that_has_moved` tests, in `tests/clearance/test_drawings.py`. The second of those is an expected failure.
