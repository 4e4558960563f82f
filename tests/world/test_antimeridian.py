"""A mine may lie across longitude 180, as one on Fiji would."""

import json

import numpy as np
import pytest

from driftmap.formats.gis import Feature, Projection
from driftmap.world.centre_lines import read_drawing


def drawing_of(tmp_path, points):
    path = tmp_path / "mine.geojson"
    path.write_text(json.dumps({"type": "LineString", "coordinates": points}))
    return read_drawing(path, 2, join_crossings=False)[:3]


@pytest.mark.parametrize("east", [-179.998, 180.002])
def test_its_degrees_become_metres_and_exports_stay_in_one_piece(tmp_path, east):
    (tunnel,), grid, notes = drawing_of(tmp_path, [[179.999, -16.8], [east, -16.8]])
    assert tunnel.chainage_m[-1] == pytest.approx(319.8, abs=0.1) and not notes
    Projection(grid).write("LineString", [Feature(tunnel.points[[0, -1], :2], {})], tmp_path / "out.json")
    (line,) = json.loads((tmp_path / "out.json").read_text())["features"]
    assert line["geometry"]["coordinates"] == pytest.approx(np.array([[179.999, -16.8], [180.002, -16.8]]))


@pytest.mark.parametrize("west", [-180, 0])
def test_a_straight_tunnel_of_360_metres_stays_in_metres(tmp_path, west):
    (tunnel,), grid, _ = drawing_of(tmp_path, [[west, 0], [west + 360, 0]])
    assert grid is None and tunnel.chainage_m[-1] == pytest.approx(360)
