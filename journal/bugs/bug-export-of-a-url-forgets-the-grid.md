# An export by URL forgets the fleet's grid

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A fleet began from a drawing in degrees. `export URL --crs EPSG:32617` writes metres from the portal and labels them as UTM, so the tags are 5,171 km off, with no note. The same export of the fleet's folder is right.

**Cause.** `_LoneReader` in `fleet/results.py` reads the robot's status, but not its `datum`.

**Fix.** The export takes the grid from the status's `datum`.

**Test.** `tests/fleet/test_outside_programs.py::test_an_export_by_url_is_on_the_fleets_grid`.
