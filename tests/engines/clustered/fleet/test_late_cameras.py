"""A camera's sightings are one pose late, on a short drive with no stop."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered
from tests.engines.clustered.fleet.test_calibration import seen_late, sigmas_off_with_a_late_camera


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
