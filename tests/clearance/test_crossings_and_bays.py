"""Drawings with crossings, or with a short bay, get no more room than is drawn."""

import numpy as np
from pyproj import Transformer

from driftmap import Walls
from driftmap.formats import open_source
from driftmap.formats.recording import datum_of
from tests.clearance.mines import write
from tests.clearance.test_routes import clear, tags
from tests.open_bugs import with_control

GDA94, WGS84, PORTAL = "EPSG:28351", "OGC:CRS84", np.array([356000.0, 6594000.0])
GRID = [[[0, y], [70, y]] for y in (0, 20, 40)] + [[[x, -10], [x, 60]] for x in (10, 30, 50)]


def saved_in(crs, lines, folder):
    by = Transformer.from_crs(GDA94, crs, always_xy=True)
    path = write(
        folder / "mine.geojson", [(np.column_stack(by.transform(*(PORTAL + x).T)), 5) for x in lines]
    )
    path.write_text(f'{{"crs": {{"properties": {{"name": "{crs}"}}}}, {path.read_text()[1:]}')
    return path


def room_m(route, first, later, crs, folder):
    saved_in(GDA94, first, folder)
    mine = 'mine = {centre_lines = "mine.geojson", join_crossings = true}'
    (folder / "mine.toml").write_text(f"robots = 1\nduration_s = 8\n{mine}")
    shift = open_source(str(folder / "mine.toml"))
    walls = Walls.read(saved_in(crs, later, folder)).laid_on(datum_of(shift))
    return clear(PORTAL + route, walls, tags(list(shift.truth().landmarks.values()), 0.0)).least_m


@with_control
def test_a_grid_of_tunnels_on_another_datum_stays_in_place(trigger, tmp_path):
    found_m = room_m([[10, 0], [10, -13]], GRID, GRID, WGS84 if trigger else GDA94, tmp_path)
    assert found_m < 0, "rock is clear"


@with_control
def test_a_redrawn_branch_on_another_datum_moves_no_walls(trigger, tmp_path):
    first, later = [[[0, 0], [60, 0]], [[25, 0], [25, 30]]], [[[0, 0], [64, 0]], [[26, 0], [26, 30]]]
    found_m = room_m([[23.2, 6], [23.2, 9]], first, later, WGS84 if trigger else GDA94, tmp_path)
    assert found_m < 0, "rock is clear"


@with_control
def test_a_slant_heading_gives_no_room_behind_the_face_of_a_bay(trigger, tmp_path):
    lines = [([[0, 0], [90, 0]], 4), ([[30, 0], [32.12, -2.12]], 3), *[([[30, 0], [56, 15]], 10)] * trigger]
    walls = Walls.read(write(tmp_path / "mine.geojson", [(np.array(x), width_m) for x, width_m in lines]))
    known = tags([[x, 1.9] for x in range(0, 90, 4)], 0.0)
    assert clear([[30, 0], [32.55, -2.55]], walls, known).least_m < 0, "rock is clear"
