"""A camera's sightings are one pose late, on a short drive with no stop."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered
from tests.engines.clustered.fleet.test_calibration import seen_late, sigmas_off_with_a_late_camera
from tests.verdicts.mines import Camera, Mine, cruise
from tests.verdicts.told import MISSED, played


def test_a_late_camera_is_covered_at_a_steady_speed():
    assert sigmas_off_with_a_late_camera({"duration_s": 30}).max() < 6


@pytest.mark.parametrize("seed", [1, 4, 9])
def test_one_turn_that_shows_it_is_not_taken_for_a_false_step(seed):
    assert sigmas_off_with_a_late_camera({"duration_s": 30}, seed).max() < 4.5


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_in_a_straight_tunnel_closures_show_it_and_no_peer_takes_the_blame(seed):
    source = open_source("straight", robots=4, seed=seed, overrides={"duration_s": 60, "mine.length_m": 200})
    logs = logs_in(source)
    table = Table(logs | {0: renumbered([*seen_late(logs[0])])}).rest()
    lags = [table.status(robot).calibration["camera_lag_poses"].covered for robot in table.up]
    assert any(lags), "no lag is covered"
    assert lags == [pytest.approx(1, abs=0.3), 0, 0, 0]
    assert Auditor(table.logs.get, source.truth()).examine(table.snapshot(0)).mahalanobis.max() < 4**2


@pytest.mark.parametrize(("dim", "hz"), [(2, 2), (3, 4)])
def test_a_prior_from_before_the_vehicle_moved_off_does_not_outvote_the_closures(dim, hz):
    """The steps are so long that every closure is rejected."""
    mine = Mine(4, 70, dim, bend=0, grade=0).hang_tags(8)
    mine.drive(0, [cruise(20, 3)], Camera(lag_poses=1), hz=hz)
    mine.drive(1, [cruise(20, 3)], hz=hz, start_m=4, left_m=0.5)
    for pose in range(5, 20 * hz, 2 * hz):
        mine.closure(0, pose, 1, pose)
    (told := played(mine)).require_covered()
    assert told.status.calibration["camera_lag_poses"].covered == pytest.approx(1, abs=0.3)


@pytest.mark.parametrize(
    ("seed", "dim", "hz"), [(106, 2, 10), pytest.param(13, 3, 5, marks=pytest.mark.long)]
)
def test_a_lag_in_a_convoy_is_not_taken_for_a_stretch_of_the_map(seed, dim, hz):
    mine = Mine(seed, 130, dim, bend=0, grade=0).hang_tags(8)
    mine.drive(0, [cruise(40, 2)], Camera(lag_poses=1), hz=hz, prior=False)
    mine.drive(1, [cruise(40, 2)], hz=hz, start_m=4, left_m=0.5)
    for pose in range(5, 40 * hz, 2 * hz):
        owner = int(pose % 4 > 1)
        mine.closure(owner, pose, 1 - owner, pose)
    (told := played(mine)).require_covered()
    assert told.nearby_sigmas(range(3, 40 * hz, 40)).max() < 4, MISSED
