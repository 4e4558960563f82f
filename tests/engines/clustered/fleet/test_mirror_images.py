"""Ranges alone fit a place and its mirror image. The better is taken, and error bars cover both."""

import json
from collections import Counter

import numpy as np
import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.review import review
from driftmap.gaussian import effort
from driftmap.model.measurements import Sighting, Survey
from driftmap.outliers import map_graph, mirrors
from driftmap.robot.queries import NearbyQuery
from driftmap.virtual.questions import ask_all
from tests.audit.worlds import widened
from tests.engines.clustered.fleet.beacons import ranged
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_resection import lost
from tests.engines.clustered.fleet.test_rough_sensors import RANGE_ALONE, TAGS, USUAL, drive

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


@pytest.mark.parametrize("name", ["a straight drive", "a level flight"])
def test_a_mirror_image_excuses_only_the_error_bars_that_it_takes_to_cover_it(name):
    table = Table({0: ranged(1, **DRIVES[name])[0]}).rest()
    [answer], auditor = ask_all(table), Auditor(table.logs.get)
    assert np.median(auditor.examine(widened(answer.body, 30.0)).excesses["landmark"]) > 1.5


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


def test_false_ranges_to_a_wall_are_rejected_and_leave_the_map_as_it_was():
    log = lost(1, tags=WALL)
    false = [m for m in log if isinstance(m, Sighting)][::15]
    for m in false:
        m.value[0] += 3.0
    assert_kept(table := Table({0: drive(101, USUAL, WALL), 1: log}).rest())
    assert table.snapshot(0).evidence.rejected.tolist() == [[1, m.seq] for m in false]


@pytest.mark.parametrize("seed", [0, 1])
def test_three_surveyed_beacons_shape_a_level_flight_that_may_be_on_either_side_of_them(seed):
    log, places = ranged(seed, 3, dim=3, poses=300, turn=0.02, odometry=(0.02, 0.004), range_m=0.2)
    surveys = [
        Survey(seq=0, t=30.0, landmark=n, value=x.tolist(), sigma=[0.005] * 3) for n, x in enumerate(places)
    ]
    assert_kept(Table({0: renumbered([*log[1:], *surveys])}).rest())


@pytest.mark.parametrize("seed", [1, 4, 6])
def test_two_straight_drives_with_ranges_alone_are_at_the_batch(seed):
    first = drive(100 + seed, RANGE_ALONE, WALL, poses=200)
    assert_kept(table := Table({0: first, 1: lost(seed, tags=WALL, start=(3.0, -1.0, 0.0))}).rest())
    tags = table.snapshot(0).landmarks
    assert sigmas(tags.means - [WALL[n] for n in tags.ids], tags.covariances).max() < 3


def test_with_a_prior_on_each_they_tell_the_side_and_lose_no_range():
    second = drive(10, RANGE_ALONE, WALL, poses=200, start=(3.0, -1.0, 0.0))
    assert_kept(table := Table({0: drive(110, RANGE_ALONE, WALL, poses=200), 1: second}).rest())
    answer = table.snapshot(0)
    assert not len(answer.evidence.rejected) and (answer.landmarks.means[:, 1] < -2).all()


def test_no_further_side_is_solved_once_the_allowance_is_spent(monkeypatch):
    """Two drives beside one wall make every search: of single beacons, of both frames, and of the wall."""
    sided, solves = map_graph.sided, list[Counter]()

    def counting(name):
        method = getattr(mirrors._Sides, name)

        def counted(*arguments):
            solves[-1][name] += 1
            return method(*arguments)

        monkeypatch.setattr(mirrors._Sides, name, counted)

    def sided_with_no_allowance(*arguments):
        solves.append(Counter())
        effort.spend(effort.ALLOWANCE)
        return sided(*arguments)

    counting("_flipped")
    counting("_linked")
    monkeypatch.setattr(map_graph, "sided", sided_with_no_allowance)
    first = drive(101, RANGE_ALONE, WALL, poses=200)
    table = Table({0: first, 1: lost(1, tags=WALL, start=(3.0, -1.0, 0.0))})
    table.run_shift()
    table.run_for(10.0)
    # It must close the linkage once for the other frame's sides, and once for its answer.
    assert solves[-1] == {"_linked": 2}
    assert table.status(0).state == "stalled" and "mirror images" in table.status(0).reason
