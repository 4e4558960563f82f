"""Ranges alone fit a place and its mirror image. The better is taken, and error bars cover both."""

import json

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.robot.queries import NearbyQuery
from driftmap.virtual.questions import ask_all
from tests.audit.worlds import widened
from tests.engines.clustered.fleet.beacons import ranged
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_resection import lost
from tests.engines.clustered.fleet.test_rough_sensors import TAGS, USUAL, drive

WALL = {n: at for n, at in TAGS.items() if n % 2}
DRIVES = {
    "a stand and four metres": {"beacons": 4, "stands": 100},
    "a straight drive": {"beacons": 4, "poses": 200, "odometry": (0.01, 0.002), "range_m": 0.1},
    "a bend": {"beacons": 4, "poses": 300, "turn": 0.01, "odometry": (0.02, 0.004), "range_m": 0.2},
    "a level flight": {"beacons": 1, "dim": 3, "poses": 300, "turn": 0.03, "odometry": (0.02, 0.004)},
}


def assert_kept(table):
    result = review(Auditor(table.logs.get), ask_all(table), table.acknowledged, None)
    findings = list(result.findings.values())
    for verdict in promises.error_bars(findings, findings), promises.converged_in(result):
        assert verdict.held, verdict.detail


def sigmas(errors, covariances):
    return np.einsum("ni,nij,nj->n", errors, np.linalg.inv(covariances), errors) ** 0.5


@pytest.mark.parametrize("seed", [1, 3])
@pytest.mark.parametrize("options", DRIVES.values(), ids=DRIVES)
def test_beacons_are_where_the_batch_has_them_with_error_bars_that_hold_the_truth(options, seed):
    log, places = ranged(seed, **options)
    assert_kept(table := Table({0: log}).rest())
    before = table.snapshot(0)
    assert sigmas(before.landmarks.means - places, before.landmarks.covariances).max() < 3
    table.reboot(0)
    table.rest().assert_same(before)


def test_ranges_from_a_bend_excuse_no_wide_error_bars():
    table = Table({0: ranged(1, **DRIVES["a bend"])[0]}).rest()
    [answer], auditor = ask_all(table), Auditor(table.logs.get)
    assert np.median(auditor.examine(widened(answer.body, 2.0)).excesses["landmark"]) > 1.5


@pytest.mark.parametrize("tags", [(3,), (1, 3), tuple(WALL)], ids=str)
@pytest.mark.parametrize("seed", [1, 2])
def test_a_lost_robot_beside_a_wall_is_at_the_batch_and_is_told_that_the_wall_may_be_on_either_side(
    seed, tags
):
    table = Table({0: drive(100 + seed, USUAL, WALL), 1: lost(seed, tags={n: WALL[n] for n in tags})}).rest()
    assert_kept(table)
    [tag] = (x for x in json.loads(table.query(1, NearbyQuery(100, 20.0)))["landmarks"] if x["id"] == 3)
    both = np.array([[0.0, -2.5], [0.0, 2.5]])
    assert sigmas(tag["mean"] - both, np.array([tag["covariance"]] * 2)).max() < 3
