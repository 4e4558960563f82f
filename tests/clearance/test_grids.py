"""However a drawing is edited or saved again, further shifts and walls stay on the fleet's grid."""

import numpy as np
import pytest
from pyproj import Transformer

import driftmap
from driftmap import InputError, Walls
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.shifts import Earlier, FurtherShift
from driftmap.formats import open_source
from driftmap.formats.recording import about, datum_of
from tests.clearance.mines import in_degrees, towards, write
from tests.clearance.test_drawings import ALONG_THE_DRIFT, in_space
from tests.clearance.test_routes import clear, tags

SYSTEMS = None, "EPSG:3857", "+proj=utm +zone=34 +datum=WGS84 +units=ft", "EPSG:32634"


def draw(folder, portal=(0, 0), crs=None, in_metres=False):
    line = in_space([portal, [20, 0], [60, 0]])
    line = line if in_metres else in_degrees(line)
    if crs:
        to_crs = Transformer.from_crs("OGC:CRS84", crs, always_xy=True)
        line[:, :2] = np.column_stack(to_crs.transform(line[:, 0], line[:, 1]))
    path = write(folder / "mine.geojson", [(line.round(7), 5)])
    if crs:
        path.write_text(f'{{"crs": {{"properties": {{"name": "{crs}"}}}}, {path.read_text()[1:]}')
    return path


def scenario(folder, origin=()):
    (path := folder / "mine.toml").write_text(
        f"robots = 1\nduration_s = 8\ndimension = {len(origin) or 2}\n"
        f'mine = {{centre_lines = "mine.geojson", origin = {list(origin)}}}'
    )
    return str(path)


def room_before_the_face_m(shift, walls):
    """A metre before it, by the shift's own truth."""
    *_, before, face = shift.centre_lines()[-1]
    spot = face - (face - before) / np.linalg.norm(face - before)
    return clear([before, spot], walls, tags(list(shift.truth().landmarks.values()), 0.0)).least_m


@pytest.mark.parametrize("seed", range(24))
def test_a_moved_portal_and_another_coordinate_system_move_no_face_and_no_tag(seed, tmp_path):
    rng, origin = np.random.default_rng(seed), [(), (-3.0, 1.0), (5e5, 7e6, 400.0)][seed % 3]
    draw(tmp_path, crs=rng.choice(SYSTEMS))
    monday = open_source(scenario(tmp_path, origin))
    hung = monday.truth().landmarks
    portal = rng.choice([0, 0.8, 3, 25]) * towards(rng.uniform(2.8, 3.5))[:2]
    walls = Walls.read(draw(tmp_path, portal, rng.choice(SYSTEMS)))
    earlier = Earlier(1, {}, 0.0, 0.0, None, [], None, tags=hung, about=about(monday))
    tuesday = FurtherShift(open_source(scenario(tmp_path, origin)), earlier, RunFolder(tmp_path), False)

    assert tuesday.grid == monday.grid
    assert tuesday.centre_lines()[-1][-1] == pytest.approx(monday.centre_lines()[-1][-1], abs=0.02)
    assert all(tuesday.today.truth().landmarks[tag] == pytest.approx(hung[tag], abs=1e-6) for tag in hung)
    for laid in walls.laid_on(datum_of(monday)), walls.laid_on(datum_of(tuesday)):
        assert room_before_the_face_m(monday, laid) == pytest.approx(1, abs=0.02)
        assert not laid.is_origin_assumed


@pytest.mark.parametrize("origin", [(-3.0, 0.0), (0.0, 0.0, 400.0), (5e5, 7e6)])
@pytest.mark.parametrize("portal_x", [0, -8])
@pytest.mark.parametrize("has_origin", [False, True])
def test_plain_metres_get_the_mines_origin_once(origin, portal_x, has_origin, tmp_path):
    draw(tmp_path, in_metres=True)
    shift = open_source(scenario(tmp_path, origin))
    walls = Walls([in_space([[portal_x, 0], [60, 0]]) + has_origin * in_space([origin])], [5])
    assert room_before_the_face_m(shift, walls.laid_on(datum_of(shift))) == pytest.approx(1, abs=0.01)


def test_plain_metres_that_may_or_may_not_have_the_origin_are_refused(tmp_path):
    draw(tmp_path, in_metres=True)
    datum = datum_of(open_source(scenario(tmp_path, (-3.0, 0.0))))
    with pytest.raises(InputError, match=r"added mine\.origin"):
        Walls([in_space([[-3, 0], [60, 0]])], [5]).laid_on(datum)


def test_a_fleets_robot_tells_its_client_the_grid(tmp_path):
    draw(tmp_path)
    with driftmap.Fleet(scenario(tmp_path), speed=10) as fleet:
        fleet.wait_until_settled()
        unedited, edited = (
            fleet.robot(0).clearance([[5, 0], [61, 0]], Walls.read(draw(tmp_path, (x, 0)))) for x in (0, -3)
        )
    assert edited.clearances_m == pytest.approx(unedited.clearances_m, abs=0.02)
    assert edited.clearances_m[0] > 2 and not edited.is_origin_assumed


def test_a_map_with_no_drawing_of_its_own_says_that_the_origin_is_assumed(tmp_path):
    found = clear([[10, 0], [50, 0]], Walls.read(draw(tmp_path)), tags(ALONG_THE_DRIFT, 0.01))
    assert found.least_m > 2.4 and found.is_origin_assumed


def test_with_no_grid_a_moved_portal_cannot_be_told_from_a_longer_tunnel(tmp_path):
    """Two mines share a drawing and a map. One was measured from today's portal, and one from 3 m within."""
    path, known = draw(tmp_path, (-3, 0)), tags(ALONG_THE_DRIFT, 0.01)
    for zero_m, room_m in (0, -1), (-3, 2):
        walls = Walls.read(path, origin=in_degrees(in_space([[zero_m, 0]]))[0, :2])
        found = clear([[10, 0], [61, 0]], walls, known)
        assert found.least_m == pytest.approx(room_m - 0.05, abs=0.05)
        assert not found.blind_m and not found.is_origin_assumed


@pytest.mark.parametrize("origin", ["portal", [1], [1, np.nan], [20, 400]])
def test_an_origin_that_is_no_place_is_refused(origin, tmp_path):
    with pytest.raises(InputError):
        Walls.read(draw(tmp_path), origin=origin)


def saved_from_gda94(folder, crs, first_m=0, last_m=60):
    """PROJ's way from there to GDA2020 is 1.5 m from its way through WGS 84."""
    line = in_space([[first_m, 0], [20, 0], [last_m, 0]]) + np.array([356_000, 6_594_000, 0])
    to_crs = Transformer.from_crs("EPSG:28351", crs, always_xy=True)
    line[:, :2] = np.column_stack(to_crs.transform(line[:, 0], line[:, 1]))
    path = write(folder / "mine.geojson", [(line.round(7), 5)])
    path.write_text(f'{{"crs": {{"properties": {{"name": "{crs}"}}}}, {path.read_text()[1:]}')
    return Walls.read(path)


@pytest.mark.parametrize("crs", ["EPSG:28351", "EPSG:7851", "EPSG:7844", "EPSG:20351"])
def test_a_rough_shift_between_datums_moves_no_wall(crs, tmp_path):
    saved_from_gda94(tmp_path, "OGC:CRS84")
    shift = open_source(scenario(tmp_path))
    laid = saved_from_gda94(tmp_path, crs).laid_on(datum_of(shift))
    assert room_before_the_face_m(shift, laid) == pytest.approx(1, abs=0.02)
    earlier = Earlier(1, {}, 0.0, 0.0, None, [], None, about=about(shift))
    next_day = FurtherShift(open_source(scenario(tmp_path)), earlier, RunFolder(tmp_path), False)
    assert next_day.centre_lines()[-1][-1] == pytest.approx(shift.centre_lines()[-1][-1], abs=0.02)


def test_such_a_shift_is_refused_if_no_end_of_a_tunnel_confirms_it(tmp_path):
    saved_from_gda94(tmp_path, "OGC:CRS84")
    datum = datum_of(open_source(scenario(tmp_path)))
    with pytest.raises(InputError, match="another datum"):
        saved_from_gda94(tmp_path, "EPSG:7851", -3, 70).laid_on(datum)
