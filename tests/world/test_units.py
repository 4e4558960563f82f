"""A drawing program's units, which GeoJSON drops."""

import numpy as np
import pytest

from driftmap import InputError, Walls
from driftmap.formats.gis import Projection
from driftmap.formats.recording import datum_of
from tests.world.test_centre_lines import drawn

LINES_M = np.array([[[0, 0, 0], [400, 0, -8]], [[200, 0, -4], [200, 126, -4]]], float)


@pytest.mark.parametrize("origin_m", [0.0, 7.5e6])
@pytest.mark.parametrize(("units", "unit_m"), [("mm", 0.001), ("cm", 0.01)])
def test_small_units_are_refused_until_they_are_named(units, unit_m, origin_m, tmp_path):
    lines_m = LINES_M + np.array([0, origin_m, 0])
    with pytest.raises(InputError, match=r"mine\.units"):
        drawn(tmp_path, (lines_m / unit_m).tolist())
    with pytest.raises(InputError, match="units"):
        Walls.read(tmp_path / "lines.geojson", 5)

    shift = drawn(tmp_path, (lines_m / unit_m).tolist(), dimension=3, **{"mine.units": units})

    assert shift.mine.lengths_m.sum() == pytest.approx(526, abs=0.5)
    assert Projection(shift.grid)(lines_m[1]) == pytest.approx(lines_m[1] / unit_m)
    walls = Walls.read(tmp_path / "lines.geojson", 5, units=units).laid_on(datum_of(shift))
    assert len(walls.floors_near(lines_m[1, 1:] - [0, 10, 0], 0.1).slabs)


def test_a_vast_mine_is_read_if_its_units_are_said_to_be_metres(tmp_path):
    shift = drawn(tmp_path, [[[0, 0], [6000, 0]]], **{"mine.units": "m"})
    assert shift.mine.lengths_m == pytest.approx([6000]) and shift.grid is None


def test_units_do_not_overrule_a_crs(tmp_path):
    with pytest.raises(InputError, match="its crs gives its units"):
        drawn(tmp_path, [[[5e5, 7e6], [5.001e5, 7e6]]], "EPSG:32634", **{"mine.units": "ft"})
