# A drawing across the antimeridian was read as metres

**Found by** a tester of files, a model.

**How it showed.** Centre lines from longitude 179.999 to −179.998 became a straight tunnel of 360 m, with no note.

**Cause.** Coordinates are degrees if they span under one unit, and these span 360.

**Fix.** Longitudes are also compared round the other way, and may go up to 360. An exported line or ellipse keeps the longitudes of its first
point's side, so that a GIS does not draw it round the world.

**Cost.** None. **Test.** `tests/world/test_antimeridian.py`.
