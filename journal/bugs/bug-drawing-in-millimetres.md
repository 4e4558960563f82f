# A drawing in millimetres became a mine of 526 km

**Found** from public reports: `ogr2ogr` keeps a DXF's numbers and drops its unit. The reader asked about units only beyond 2,000 km of tunnel, and had no setting to answer with.

**Fix.** `mine.units`, and `units` in `Walls.read`, give the drawing a local coordinate system in that unit. So the code for feet serves, and exports go back to the drawing's own numbers.
With no units and no `crs`, a drawing is refused if it is over 50 km wide, or its median leg is over 5 km.

**Why not the length of tunnel.** Real mines have up to 3,000 km of it, but none is 50 km wide. The legs catch centimetres, and small drawings in millimetres. Feet can't be told from metres by any size.

A stored fleet whose scenario lacks the key is read with `"m"`, as its release read it.

**Tests.** `tests/world/test_units.py`.
