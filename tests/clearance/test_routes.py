"""A route's clearance from drawn walls."""

import json

import numpy as np
import pytest

import driftmap
from driftmap import InputError, Walls
from driftmap.audit.auditor import Auditor
from driftmap.clearance import clearance_of
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import PosePrior, Survey
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered

REACH = 2.4477  # Of a 95% ellipse, in sigmas.
MAIN, SIDE, BELOW = [[0, 0, 0], [200, 0, 0]], [[100, 0, 0], [100, 50, 0]], [[0, 0, -30], [80, 0, -30]]


def drawn(folder, *lines):
    features = [
        {"type": "Feature", "properties": own, "geometry": {"type": "LineString", "coordinates": points}}
        for points, own in lines
    ]
    (path := folder / "mine.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": features})
    )
    return path


def tags(places, sigmas_m, frame="mine"):
    places = np.array(places, dtype=float)
    covariances = np.broadcast_to(sigmas_m, len(places))[:, None, None] ** 2 * np.eye(places.shape[1])
    return Estimates(np.arange(len(places)), [frame] * len(places), places, covariances)


def clear(route, walls, known, confidence=0.95, radius_m=0.0):
    return clearance_of(route, walls, known, lambda _: 0.3, confidence, radius_m)


@pytest.fixture
def walls(tmp_path):
    lines = (MAIN, {"width_m": 6}), (SIDE, {"WIDTH_M ": " 4"}), (BELOW, {"width_m": None})
    return Walls.read(drawn(tmp_path, *lines), width_m=3)


ON_THE_LEVEL = [*([x, 3, 1] for x in range(0, 201, 8)), *([102, y, 1] for y in range(8, 50, 8))]


def test_it_is_least_in_the_narrow_tunnel_then_at_its_face_and_negative_across_a_corner(walls):
    known = tags(ON_THE_LEVEL, 0.1)
    found = clear([[90, 0], [100, 0], [100, 40]], walls, known, radius_m=1.0)
    assert found.least_m == pytest.approx(2 - 1 - REACH * 0.1, abs=1e-3) and found.where[1] >= 1
    assert (found.blind_m, found.is_checked) == (0, True)
    at_the_face = clear([[100, 0], [100, 49.5]], walls, known)
    assert (at_the_face.least_m, at_the_face.along_m) == pytest.approx((0.5 - REACH * 0.1, 49.5), abs=1e-3)
    assert clear([[90, 0], [100, 12]], walls, known).least_m < -1
    assert clear([[0, 0, 0]], walls, known, confidence=0.999).least_m == pytest.approx(3 - 0.3717, abs=1e-3)


def test_it_goes_by_the_walls_and_tags_of_its_own_level(walls):
    below = [[x, 1.5, -29] for x in range(0, 81, 8)]
    known = tags(ON_THE_LEVEL + below, [0.01] * len(ON_THE_LEVEL) + [0.4] * len(below))
    found = clear([[10, 0, -30], [60, 0, -30]], walls, known)
    assert found.least_m == pytest.approx(1.5 - REACH * 0.4, abs=1e-3)
    assert clear([[10, 0, -15], [60, 0, -15]], walls, known).least_m == -np.inf
    with pytest.raises(InputError, match="two levels"):
        clear([[10, 0], [60, 0]], walls, known)


def test_tags_behind_rock_or_in_a_local_frame_place_nothing_and_a_blind_stretch_costs_its_drift(tmp_path):
    walls = Walls.read(drawn(tmp_path, (MAIN, {}), ([[0, 12, 0], [200, 12, 0]], {})), 5)
    for known in tags([[20, 10]], 0.01), tags([[20, 2]], 0.01, "robot:0:0"), Estimates.empty():
        found = clear([[10, 0], [30, 0]], walls, known)
        assert (found.least_m, found.is_checked, found.blind_m) == (-np.inf, False, 20)
    blind = clear([[10, 0], [75, 0]], walls, tags([[20, 0]], 0.0))
    assert (blind.blind_m, blind.least_m) == pytest.approx((40.5, 2.5 - REACH * 0.81), abs=1e-3)


@pytest.mark.parametrize(
    "route", [[], [1, 2], [[0, 0], [1, 2, 3]], [[0, np.nan]], "north", [[0, 0], [1e9, 0]]]
)
def test_a_bad_route_is_refused(walls, route):
    with pytest.raises(InputError, match="a route"):
        clear(route, walls, Estimates.empty())


@pytest.mark.parametrize("width", [None, -1, "wide", 5000])
def test_a_bad_width_names_its_feature(tmp_path, width):
    with pytest.raises(InputError, match=r"feature 2: .*width_m"):
        Walls.read(drawn(tmp_path, (MAIN, {"width_m": 5}), (SIDE, {"width_m": width})))


def test_a_vehicle_that_steers_by_the_map_truly_has_that_room_and_the_batch_would_claim_no_less(tmp_path):
    walls, kept = Walls.read(drawn(tmp_path, (MAIN, {})), 4.2), []
    for seed in range(12):
        sigma = [0.05, 0.05, 0.005]
        prior = PosePrior(
            seq=0, t=0, pose=0, value=np.random.default_rng(seed).normal(0, sigma).tolist(), sigma=sigma
        )
        table = Table({0: renumbered([prior, *drive(2, 200, seed, step_m=0.25)])}).rest()
        snapshot = table.snapshot(0)
        found = clear(snapshot.poses.means[:, :2], walls, snapshot.landmarks)
        margins_m = 2.1 - np.abs(found.points[:, 1]) - found.clearances_m
        kept += (np.abs(found.points[:, 1]) <= margins_m).tolist()  # It truly drove along y = 0.
    solution, ids = Auditor(table.logs.get).solution(snapshot), snapshot.landmarks.ids
    exact = solution.covariances(solution.variables.landmarks(ids), 0)[:, :2, :2]
    batch = clear(
        found.points, walls, Estimates(ids, snapshot.landmarks.frames, snapshot.landmarks.means, exact)
    )
    assert np.mean(kept) >= 0.95 and batch.least_m - 0.2 < found.least_m <= batch.least_m


def test_the_client_says_whether_anything_checks_the_route(tmp_path):
    walls = Walls.read(drawn(tmp_path, (MAIN, {"width_m": 4.2})))
    prior = PosePrior(seq=0, t=0, pose=0, value=[0, 0, 0], sigma=[0.02, 0.02, 0.002])
    marks = [
        Survey(seq=0, t=0, landmark=x, value=tag_at(2, x).tolist(), sigma=[0.005] * 2) for x in (1, 3, 5)
    ]
    log = renumbered([prior, *drive(2, 200, step_m=0.25), *marks])
    with driftmap.Fleet(robots=1) as fleet:
        (robot := fleet.robot(0)).post(log[:-3])
        before = robot.clearance([[5, 0], [45, 0]], walls, radius_m=1.2)
        robot.post(log)
        after = robot.clearance([[5, 0], [45, 0]], walls, radius_m=1.2)
    assert (before.is_checked, after.is_checked) == (False, True)
    assert 0 < before.least_m < after.least_m < 0.9 and before.along_m > 35
