# Parts of a coordinate system were ignored

**Found by** a tester, a model.

**How it showed.** A drawing in feet with its `crs` in each geometry was read as metres. An export to a mine's own heights lacked their 3,000 m. A drawing in grads had its portal 556 km from the origin.
Plain metres could be labelled as depths or feet.

**Cause.** Only the root's `crs` was read, heights were only scaled, angles were taken for degrees, and only the first axis of `--crs` was checked.

**Fix.** Any object's `crs` counts, and several that differ are refused. PROJ gives the offset of derived heights. The portal is converted by its system's unit, and the third axis is checked too.

**Tests.** The last four in `tests/formats/test_coordinate_systems.py`.
