"""Wrong tag sizes that are still not found: the robot is settled, and its error bars miss the truth."""

import numpy as np
import pytest

from driftmap.model.source import LinkEvent
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_noisy_own_map import too_far
from tests.engines.clustered.owner import with_prior


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def worst_sigmas(factor, poses=300, own_poses=300, reach_m=10.0, links=None):
    def log(robot, count):
        return with_prior(2, drive(2, count, robot, step_m=0.1, spacing_m=4.0, reach_m=reach_m))

    logs = {0: log(0, poses), 1: log(1, poses), 2: too_far(log(2, own_poses), factor)}
    own = Table(logs, links).rest().snapshot(2).poses
    gaps = own.means[:, :2] - 0.1 * own.ids[:, None] * np.eye(2)[0]
    return (gaps[:, None] @ np.linalg.solve(own.covariances[:, :2, :2], gaps[..., None])).max() ** 0.5


def test_the_right_size_is_covered():
    assert worst_sigmas(1.0, poses=60, own_poses=60, reach_m=5.0) < 6


def test_one_that_shows_in_only_two_spans_is_covered():
    assert worst_sigmas(1.1, poses=60, own_poses=60, reach_m=5.0) < 6


@still_open("a robot is named only from 4%")
def test_one_of_two_hundredths_is_covered():
    assert worst_sigmas(1.02) < 6


@still_open("only raw path shows a robot's spans, and a sum gives nothing back")
def test_one_that_was_summed_before_the_robots_met_is_covered():
    links = [LinkEvent(t=60.0, a=a, b=b, up=True) for a, b in ((0, 1), (0, 2), (1, 2))]
    assert worst_sigmas(1.05, own_poses=700, links=links) < 6
