# Two names for WGS 84 were two coordinate systems

**Found by** a tester, a model, on real processes.

**How it showed.** A drawing with CRS84 at its root and EPSG:4326 in a geometry was refused.

**Cause.** The comparison counted the order of the axes, which GeoJSON fixes anyway.

**Fix.** It ignores that order.

**Test.** `test_a_crs_counts_wherever_a_drawing_has_it`.
