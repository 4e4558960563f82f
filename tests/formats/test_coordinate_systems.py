"""An export lands where a surveyor would put it, or says why it may not."""

import json

import numpy as np
import pytest
from pyproj import CRS

from driftmap.formats.gis import Feature, Projection
from driftmap.formats.recording import about
from driftmap.model.errors import InputError
from driftmap.world import Shift
from driftmap.world.centre_lines import read_drawing
from driftmap.world.datum_shifts import Sheet
from driftmap.world.grid import Grid
from tests.world.test_centre_lines import drawn

PORTAL = np.array([[5e5, 44e5, 100.0]])


def own_grid(base, turn_rad):
    """A mine's grid, turned from that one, with the portal at (1000, 2000)."""
    c, s = np.cos(turn_rad), np.sin(turn_rad)
    x, y, _ = PORTAL[0]
    terms = {"A0": 1000 - c * x - s * y, "A1": c, "A2": s, "B0": 2000 + s * x - c * y, "B1": -s, "B2": c}
    codes = dict(zip(terms, (8623, 8624, 8625, 8639, 8640, 8641), strict=True))
    parameters = ",".join(
        f'PARAMETER["{k}",{v},SCALEUNIT["unity",1],ID["EPSG",{codes[k]}]]' for k, v in terms.items()
    )
    projected = CRS(base).to_wkt().split(",CS[Cartesian")[0].replace("PROJCRS", "BASEPROJCRS", 1)
    return (
        f'DERIVEDPROJCRS["Mine grid",{projected}],DERIVINGCONVERSION["Turn",'
        f'METHOD["Affine parametric transformation",ID["EPSG",9624]],{parameters}],'
        'CS[Cartesian,2],AXIS["x",east],AXIS["y",north],LENGTHUNIT["metre",1]]'
    )


def test_a_mines_own_grid_can_be_exported_to_and_drawn_in(tmp_path):
    grid = own_grid("EPSG:26913", 0.5)
    assert Projection(Grid("EPSG:26913"), grid)(PORTAL)[0] == pytest.approx([1000, 2000, 100], abs=1e-4)
    shift = drawn(tmp_path, [[[1000, 2000], [1100, 2000]]], grid)
    portal = shift.mine.tunnels[0].points[:1]
    assert portal[0, :2] == pytest.approx([1000, 2000]) and not shift.notes
    back = Projection(shift.grid, "EPSG:26913")
    assert back(portal)[0, :2] == pytest.approx(PORTAL[0, :2], abs=1e-4) and not back.caveats(portal)


@pytest.mark.parametrize(
    ("source", "target", "expected"),
    [("6357", "+5703", -100), ("5703", "+6357", -100), ("6357", "", -100), ("6358", "+6357", 30.48)],
)
def test_depths_and_heights_convert(source, target, expected):
    grid = Grid.of(f"EPSG:26913+{source}", PORTAL[0])
    projection, metres = Projection(grid, f"EPSG:26913{target}"), grid.to_metres(PORTAL)
    assert projection(metres)[0, 2] == pytest.approx(expected, abs=1e-3) and not projection.caveats(metres)


@pytest.mark.parametrize(
    ("source", "target", "point", "words"),
    [
        ("EPSG:27200", "EPSG:2193", [2362000, 5860000], "nz_linz_nzgd2kgrid0005.tif"),
        ("EPSG:27700", "EPSG:4326", [400000, 300000], "OSTN15"),
        ("EPSG:2383", "EPSG:4326", [500000, 4000000], "no datum shift"),
        ("EPSG:26913+5703", "EPSG:26913+7968", PORTAL[0], "heights stay"),
        ("EPSG:32634", "EPSG:4326", [500000, 7500000], None),
        ("EPSG:3006", "EPSG:4326", [700000, 7500000], None),
    ],
)
def test_a_shift_that_proj_cannot_make_is_named(source, target, point, words):
    notes = Projection(Grid(source), target).caveats(np.array([point], float))
    assert [words in note for note in notes] == [True] * bool(words)


def own_heights():
    metre = 'LENGTHUNIT["metre",1]'
    return (
        f'COMPOUNDCRS["Mine",{CRS("EPSG:26913").to_wkt()},VERTCRS["Mine level",BASEVERTCRS["NAVD88 height",'
        'VDATUM["North American Vertical Datum 1988"],ID["EPSG",5703]],DERIVINGCONVERSION["Offset",'
        f'METHOD["Vertical Offset",ID["EPSG",9616]],PARAMETER["Vertical Offset",3000,{metre},'
        f'ID["EPSG",8603]]],CS[vertical,1],AXIS["height (H)",up,{metre}]]]'
    )


@pytest.mark.parametrize(
    ("first", "then"),
    [
        (("own", 3100), ("+5703", 100)),
        (("+5703", 100), ("own", 3100)),
        (("own", 3100), ("", 3100)),
        (("own", 3100), ("", 100)),
        (("", 100), ("own", 3100)),
    ],
)
def test_a_drawing_that_is_saved_with_other_heights_stays_at_the_maps(tmp_path, first, then):
    def saved(heights, z):
        crs = own_heights() if heights == "own" else f"EPSG:26913{heights}"
        return drawn(tmp_path, [[[5e5, 44e5, z], [500_100, 44e5, z]]], crs, dimension=3)

    known = about(saved(*first))
    later = Shift(saved(*then).scenario, sheet=Sheet(known.grid, known.marks()))
    assert later.centre_lines()[0][:, 2] == pytest.approx(first[1])


def test_a_mines_own_heights_have_their_offset_both_ways():
    own = own_heights()
    assert Projection(Grid("EPSG:26913+5703"), own)(PORTAL)[0, 2] == pytest.approx(3100)
    assert Projection(Grid(own), "EPSG:26913+6357")(PORTAL)[0, 2] == pytest.approx(2900)


@pytest.mark.parametrize("heights", ["6357", "6360"], ids=["depths", "feet"])
def test_plain_metres_are_not_passed_off_as_depths_or_feet(heights):
    with pytest.raises(InputError, match="metres"):
        Projection(None, f"EPSG:26913+{heights}")


def test_a_drawing_in_grads_has_its_portal_at_the_origin(tmp_path):
    shift = drawn(tmp_path, [[[2.0, 50.0], [2.002, 50.0]]], "EPSG:4807")
    assert shift.mine.tunnels[0].points[0, :2] == pytest.approx([0, 0], abs=1e-3)


@pytest.mark.parametrize("holder", ["feature", "geometry"])
def test_a_crs_counts_wherever_a_drawing_has_it(tmp_path, holder):
    def read(*names):
        features = []
        for n, name in enumerate(names):
            crs = {holder: {"crs": {"type": "name", "properties": {"name": name}}}}
            line = {"type": "LineString", "coordinates": [[3e6 + 500 * k, 17e5] for k in (n, n + 1)]}
            features.append({"type": "Feature", "geometry": line | crs.get("geometry", {})})
            features[-1] |= crs.get("feature", {})
        (tmp_path / "a.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        return read_drawing(tmp_path / "a.json", 2, False)

    lines = read("EPSG:2232", "urn:ogc:def:crs:EPSG::2232").lines
    assert sum(line.chainage_m[-1] for line in lines) == pytest.approx(304.8, abs=0.1)
    assert len(read("OGC:CRS84", "EPSG:4326").lines) == 2
    with pytest.raises(InputError, match="several coordinate systems"):
        read("EPSG:2232", "EPSG:2231")


def test_one_datum_shift_serves_a_map_that_lies_across_two_shifts_areas(tmp_path):
    projection = Projection(Grid("EPSG:24879"), "EPSG:32719")
    line = np.column_stack([np.full(401, 400_000.0), np.arange(7_122_000.0, 7_126_001, 10)])  # Across 26° S.
    [note] = projection.caveats(line)
    moved = np.vstack([projection(part) for part in np.array_split(line, 7)])
    assert np.linalg.norm(np.diff(moved, axis=0), axis=1) == pytest.approx(10, abs=0.001)

    projection.write("LineString", [Feature(line, {})], tmp_path / "line.json")
    accuracy_m = json.loads((tmp_path / "line.json").read_text())["datum_shift"]["accuracy_m"]
    assert accuracy_m > 3 and f"datum shift to WGS 84 / UTM zone 19S is good to {accuracy_m:g} m" in note
