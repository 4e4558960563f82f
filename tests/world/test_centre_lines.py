import json

import numpy as np
import pytest
from pyproj import CRS, Geod, Transformer

from driftmap.formats import open_source
from driftmap.model.errors import InputError


def drawn(tmp_path, lines, crs=None, properties=None, **settings):
    features = [
        {"type": "Feature", "properties": properties, "geometry": {"type": "LineString", "coordinates": line}}
        for line in lines
    ]
    named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
    path = tmp_path / "lines.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", **named, "features": features}))
    return open_source("demo", robots=2, overrides={"mine.centre_lines": str(path), **settings})


@pytest.mark.parametrize(
    ("crs", "portal", "is_kept"),
    [
        ("urn:ogc:def:crs:EPSG::2232", (-105.5, 39.0), False),
        ("EPSG:3857", (20.2, 67.9), False),
        ("EPSG:4326", (20.2, 67.9), False),
        ("urn:ogc:def:crs:EPSG::3006", (20.2, 67.9), True),
        ("EPSG:32735", (27.0, -26.0), True),
    ],
)
def test_a_kilometre_is_a_kilometre_in_any_coordinate_system(tmp_path, crs, portal, is_kept):
    end = Geod(ellps="WGS84").fwd(*portal, 40, 1000)[:2]
    to_crs = Transformer.from_crs(CRS(crs).geodetic_crs, crs, always_xy=True)
    line = [to_crs.transform(*point) for point in (portal, end)]
    shift = drawn(tmp_path, [line], crs)
    assert shift.mine.lengths_m == pytest.approx([1000], rel=1e-3 if is_kept else 1e-6)
    ends = shift.mine.tunnels[0].points[[0, -1], :2]
    assert ends[0] == pytest.approx(line[0] if is_kept else [0, 0], abs=1e-5)
    assert shift.grid.from_metres(ends) == pytest.approx(np.array(line), rel=1e-11)


@pytest.mark.parametrize("crs", ["EPSG:2232", 'LOCAL_CS["Shaft 2",UNIT["foot",0.3048]]'])
def test_heights_are_in_the_drawings_unit(tmp_path, crs):
    shift = drawn(tmp_path, [[[3e6, 1.5e6, 9000], [3.001e6, 1.5e6, 8900]]], crs, dimension=3)
    assert np.ptp(shift.mine.tunnels[0].points, axis=0)[[0, 2]] == pytest.approx([304.8, 30.48], rel=1e-3)
    assert "not in true metres" in shift.notes[0]


@pytest.mark.parametrize(
    ("value", "expected"), [(True, True), ("Yes", True), (1, True), ("FALSE", False), (None, False)]
)
def test_haulage_is_read_as_a_gis_writes_it(tmp_path, value, expected):
    shift = drawn(tmp_path, [[], [[0, 0], [90, 0]]], properties={"HAULAGE": value})
    assert (shift.mine.haulage.tolist(), shift.notes) == ([expected], [])


@pytest.mark.parametrize(
    ("lines", "more", "message"),
    [
        ([[[0, 0], [90, 0]], [[5, 5]]], {}, "feature 2: a line has only one point"),
        ([[[0, 0], [90, 0]]], {"properties": {"haulage": "main"}}, "feature 1: haulage is 'main'"),
        ([[[0, 0], [90, 0]]], {"crs": "EPSG:0"}, "'EPSG:0' is not a known coordinate system"),
    ],
)
def test_what_cannot_be_read_is_named(tmp_path, lines, more, message):
    with pytest.raises(InputError, match=message):
        drawn(tmp_path, lines, **more)


def test_lines_that_only_cross_are_counted_and_can_be_joined(tmp_path):
    lines = [[[-10, y], [70, y]] for y in (0, 30, 60)] + [[[x, -10], [x, 70]] for x in (0, 33.3)]
    crossing, apart = drawn(tmp_path, lines).notes
    assert "at 6 places" in crossing and "320 of 400 m of tunnel can't be reached" in apart
    joined = drawn(tmp_path, lines, **{"mine.join_crossings": True})
    assert (joined.notes, np.count_nonzero(np.bincount(joined.mine.ends.ravel()) == 4)) == ([], 6)


def test_a_line_that_passes_below_another_does_not_cross_it(tmp_path):
    lines = [[[0, 0, 0], [90, 0, 0]], [[90, 0, 0], [40, 40, -9], [40, -40, -20]]]
    assert drawn(tmp_path, lines, dimension=3).notes == []


def test_a_setting_for_generated_mines_gets_a_note(tmp_path):
    shift = drawn(tmp_path, [[[0, 0], [90, 0]]], **{"mine.length_m": 500})
    assert shift.notes == ["the mine is drawn, so mine.length_m is unused"]


def test_malformed_json_is_found_by_its_line(tmp_path):
    (path := tmp_path / "lines.geojson").write_text('{"type": "LineString",\n"coordinates": [[0, NaN]]}')
    with pytest.raises(InputError, match=r"line 2: .* at 'NaN"):
        open_source("demo", overrides={"mine.centre_lines": str(path)})
