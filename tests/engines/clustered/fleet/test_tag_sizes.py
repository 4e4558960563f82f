"""One robot sees every tag a little too far, and its path is summed with its peers'."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.checks.sameness import same_belief
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.model.measurements import Odometry
from driftmap.model.source import LinkEvent
from driftmap.virtual import VirtualFleet
from driftmap.virtual.twin import Watching
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Logs, Table, demo
from tests.engines.clustered.fleet.test_noisy_own_map import too_far
from tests.engines.clustered.owner import with_prior


def too_long(log, factor):
    return [
        replace(m, value=[factor * m.value[0], *m.value[1:]]) if isinstance(m, Odometry) else m for m in log
    ]


def logs_with(flaw, factor, poses=300, own_poses=300, reach_m=10.0, dim=2):
    def log(robot, count):
        return with_prior(dim, drive(dim, count, robot, step_m=0.1, spacing_m=4.0, reach_m=reach_m))

    return {0: log(0, poses), 1: log(1, poses), 2: flaw(log(2, own_poses), factor)}


def sigmas_off(estimates, true):
    dim = true.shape[1]
    gaps, covariances = estimates.means[:, :dim] - true, estimates.covariances[:, :dim, :dim]
    return (gaps[:, None] @ np.linalg.solve(covariances, gaps[..., None])).max() ** 0.5


def worst_sigmas(table, dim=2):
    """Of every robot's poses and tags."""
    snapshots = [table.snapshot(robot) for robot in table.up]
    return max(
        *(sigmas_off(x.poses, 0.1 * x.poses.ids[:, None] * np.eye(dim)[0]) for x in snapshots),
        *(
            sigmas_off(x.landmarks, np.array([tag_at(dim, n, 4.0) for n in x.landmarks.ids]))
            for x in snapshots
        ),
    )


@pytest.mark.parametrize("factor", [1.0, 1.1])
def test_a_size_that_shows_in_only_two_spans_is_covered(factor):
    assert worst_sigmas(Table(logs_with(too_far, factor, 60, 60, reach_m=5.0)).rest()) < 6


@pytest.mark.parametrize(("dim", "factor"), [(2, 1.02), (2, 0.99), (3, 1.015)])
def test_one_of_a_few_hundredths_is_named_and_covered(dim, factor):
    table = Table(logs_with(too_far, factor, dim=dim)).rest()
    assert table.status(0).tag_sizes == {2: pytest.approx(factor, abs=0.005)}
    assert worst_sigmas(table, dim) < 6


@pytest.mark.parametrize("factor", [1.05, 0.988, 0.92])
def test_so_is_one_that_was_summed_before_the_robots_met_and_after_a_restart_and_its_death(factor):
    links = [LinkEvent(t=60.0, a=a, b=b, up=True) for a, b in ((0, 1), (0, 2), (1, 2))]
    table = Table(logs_with(too_far, factor, own_poses=700), links)
    table.run_for(61.0)
    assert worst_sigmas(table.rest()) < 6
    before = [table.snapshot(robot) for robot in table.up]
    assert same_belief(before[0], before[2]) is None
    table.reboot(2, {})
    table.rest().assert_same(*before)
    table.kill(2)
    table.reboot(0)
    assert worst_sigmas(table.rest()) < 6 and table.status(0).tag_sizes.keys() == {2}


@pytest.mark.parametrize("factor", [0.98, 1.05])
def test_wrong_wheels_are_not_taken_for_it(factor):
    table = Table(logs_with(too_long, factor)).rest()
    assert not table.status(2).tag_sizes and worst_sigmas(table) < 6


def test_a_query_does_not_change_what_that_robot_sends():
    fleet = VirtualFleet(
        Logs(logs_with(too_far, 1.02), None), Watching(ClusteredEngine, twinned=2), 0, feed_s=0.5
    )
    for _ in range(25):
        fleet.run_for(1.0)
        fleet.snapshot(2)
    assert fleet.status(0).tag_sizes.keys() == {2}


def test_means_are_the_batchs_where_a_wrong_tag_size_strains_closures():
    logs = demo(3, seed=1, **{"duration_s": 90, "mine.length_m": 150})
    assert all(each.near for each in Table(logs | {1: too_far(logs[1], 1.02)}).rest().findings())


@pytest.mark.parametrize("factor", [0.88, 1.13])
def test_a_size_that_is_an_eighth_off_is_covered_once_the_robots_meet(factor):
    links = [LinkEvent(t=60.0, a=a, b=b, up=True) for a, b in ((0, 1), (0, 2), (1, 2))]
    table = Table(logs_with(too_far, factor, own_poses=700), links)
    table.run_for(61.0)
    assert all(each.near for each in table.rest().findings()) and worst_sigmas(table) < 6


def test_earlier_path_stays_covered_after_the_size_is_put_right():
    logs = logs_with(too_far, 1.0, 900, 2000, reach_m=7.0)
    own = too_far([m for m in logs[2] if m.t < 40], 1.02) + [m for m in logs[2] if m.t >= 40]
    assert worst_sigmas(Table({0: logs[0], 2: own}).rest()) < 6
