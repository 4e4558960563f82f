"""Where a drawing has rock, which tags that hides, and drawings that don't fit their map."""

import subprocess
import sys

import numpy as np
import pytest

from driftmap import InputError, Walls
from tests.clearance.test_routes import clear, tags

DRIFT = [[0, 0], [60, 0]]
ALONG_THE_DRIFT = [[x, 1.9 * (-1) ** k] for k, x in enumerate(range(2, 60, 6))]


def in_space(line):
    return np.array([[*point, 0][:3] for point in line], dtype=float)


def walls_of(*lines):
    return Walls([in_space(line) for line, _ in lines], [width_m for _, width_m in lines])


@pytest.mark.parametrize(
    "lines",
    [
        [[[x, 0], [x + 2, 0]] for x in range(0, 60, 2)],
        [[[0, 0], [59.3, 0]], [[59.3, 0], [60, 0]]],
        [DRIFT, DRIFT],
        [[[0, 0], [60, 0], [50, 0.05]]],
        [[[0, 0], [60, 0], [60, 0.2]]],
        [[[0, 0, 90], [0, 0, 0]], DRIFT[::-1]],
    ],
    ids=["in legs", "a short last leg", "drawn twice", "out and back", "with a hook", "below a shaft"],
)
def test_a_face_is_rock_however_it_is_drawn(lines):
    walls, known = walls_of(*((line, 6) for line in lines)), tags(ALONG_THE_DRIFT, 0.0)
    found = [clear([[10, 0], [end, 0]], walls, known, radius_m=1.5).least_m for end in (57, 59.5, 61)]
    assert found == pytest.approx([1.5, -1, -2.5], abs=0.01)


@pytest.mark.parametrize("far_end", [[30, 30], [60, 30], [-10, 15]])
def test_a_wide_tunnel_stops_at_the_far_wall_of_a_narrow_one(far_end):
    walls, known = walls_of((DRIFT, 4), ([[30, 0], far_end], 10)), tags(ALONG_THE_DRIFT, 0.0)
    assert clear([[10, -1.5], [50, -1.5]], walls, known).clearances_m == pytest.approx(0.5, abs=1e-3)


def test_a_corner_that_is_cut_between_two_points_counts():
    walls = walls_of((DRIFT, 4), ([[30, 0], [30, 30]], 4))
    found = clear([[27.7, 1.98], [28.02, 2.3]], walls, tags(ALONG_THE_DRIFT, 0.0))
    assert len(found.points) == 2 and found.least_m < 0


@pytest.mark.parametrize("depth_m", [3, 9])
def test_a_route_cant_sink_through_its_floor(depth_m):
    walls = walls_of((DRIFT, 5), ([[0, 0, -9], [60, 0, -9]], 5))
    known = tags([[x, y, z] for x, y in ALONG_THE_DRIFT for z in (1.5, -7.5)], 0.0)
    assert clear([[5, 0, 0], [40, 0, -depth_m]], walls, known).least_m == -np.inf


@pytest.mark.parametrize("rock_m", [0.2, 2.5])
def test_no_tag_is_seen_through_a_thin_pillar(rock_m):
    walls = walls_of((DRIFT, 4), ([[0, 4 + rock_m], [60, 4 + rock_m]], 4))
    assert clear([[10, 4 + rock_m], [50, 4 + rock_m]], walls, tags(ALONG_THE_DRIFT, 0.0)).blind_m == 40


def test_tags_a_little_behind_the_drawn_wall_are_seen():
    found = clear([[10, 0], [50, 0]], walls_of((DRIFT, 2)), tags(ALONG_THE_DRIFT, 0.0))
    assert (found.least_m, found.blind_m) == pytest.approx((1, 0), abs=1e-3)


def test_a_map_with_no_heights_counts_no_tag_that_may_be_on_another_level():
    walls = walls_of((DRIFT, 5), ([[-60, 0, -30], [60, 0, -30]], 5))
    known = tags([[-50, 2], *ALONG_THE_DRIFT], 0.0)
    assert clear([[-50, 0, -30], [50, 0, -30]], walls, known).blind_m > 85
    with pytest.raises(InputError, match="the map has no heights"):
        clear([[10, 0, -30], [50, 0, -30]], walls, known)


@pytest.mark.parametrize(
    ("offset", "cause"),
    [([0, 0, 400], r"height of 400.0 m.*floor at 0.0 m"), ([5e5, 7e6, 0], "map's origin")],
)
@pytest.mark.parametrize("dim", [2, 3])
def test_a_drawing_that_is_not_where_the_map_is_says_why(offset, cause, dim):
    route, known = (
        (in_space([[10, 0], [50, 0]]) + offset)[:, :dim],
        tags(in_space(ALONG_THE_DRIFT) + offset, 0.01),
    )
    with pytest.raises(InputError, match=cause):
        clear(route, walls_of((DRIFT, 5)), known)


@pytest.mark.parametrize(
    ("drawn_m", "cause"), [(0, "nor the map has heights"), (404, "4.0 m under its centre")]
)
def test_a_route_that_is_not_at_the_drawings_heights_says_why(drawn_m, cause):
    walls = walls_of(([[0, 0, drawn_m], [60, 0, drawn_m]], 5))
    with pytest.raises(InputError, match=cause):
        clear([[10, 0, 400], [50, 0, 400]], walls, tags(ALONG_THE_DRIFT, 0.01))


def test_tags_in_a_bay_that_is_not_drawn_refuse_no_route():
    known = tags([[x, 2.5 + 2 * (88 <= x <= 104)] for x in range(0, 130, 8)], 0.01)
    assert clear([[5, 0], [50, 0]], walls_of(([[0, 0], [140, 0]], 5)), known).least_m > 2.4


@pytest.mark.parametrize(("up_m", "is_seen"), [(5.5, True), (7.5, True), (10, False)])
def test_tags_on_a_high_roof_are_seen_and_those_of_a_level_that_is_not_drawn_are_not(up_m, is_seen):
    known = tags([[-50, 2, 1], *([x, y, up_m] for x, y in ALONG_THE_DRIFT)], 0.01)
    found = clear([[10, 0], [50, 0]], walls_of(([[-60, 0], [60, 0]], 5)), known)
    assert found.blind_m == (0 if is_seen else 40)


def test_what_robots_are_forked_from_does_not_import_shapely():
    program = "import sys, driftmap.launch, driftmap.client; sys.exit('shapely' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program]).returncode == 0
