"""A drawing on another datum gives no room that the fleet's own drawing lacks."""

import numpy as np
from pyproj import Transformer

from driftmap import InputError, Walls
from driftmap.formats import open_source
from driftmap.formats.recording import datum_of
from tests.clearance.mines import write
from tests.clearance.test_grids import scenario
from tests.clearance.test_routes import clear, tags
from tests.open_bugs import with_control

GDA94, GDA2020 = "EPSG:28351", "EPSG:7851"


def saved_in(crs, folder):
    line = Transformer.from_crs(GDA94, crs, always_xy=True).transform([356000, 356120], [6594000] * 2)
    path = write(folder / "mine.geojson", [(np.column_stack(line), 5)])
    path.write_text(f'{{"crs": {{"properties": {{"name": "{crs}"}}}}, {path.read_text()[1:]}')
    return path


@with_control
def test_a_rough_datum_shift_makes_no_rock_clear(trigger, tmp_path):
    saved_in("OGC:CRS84", tmp_path)
    shift = open_source(scenario(tmp_path))
    middle = shift.centre_lines()[0][[0, -1], :2].mean(axis=0)
    known = tags(list(shift.truth().landmarks.values()), 0.0)
    try:
        walls = Walls.read(saved_in(GDA2020 if trigger else GDA94, tmp_path)).laid_on(datum_of(shift))
        found_m = [clear([middle + np.array([0, y])], walls, known).least_m for y in (-3, 3)]
    except InputError:
        assert trigger  # A refusal claims no room.
    else:
        assert max(found_m) < 0, "rock is clear"
