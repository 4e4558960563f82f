"""A slow slip before a robot's first sighting can't be told from a wrong prior."""

import json

import numpy as np
import pytest

from driftmap.model.measurements import Odometry
from driftmap.robot.queries import JointQuery
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def table_with(log):
    others = {robot: with_prior(2, drive(2, 300, robot, step_m=0.1)) for robot in (0, 2)}
    return Table(others | {1: log}).rest()


def slipping(axis, size):
    late = [m for m in drive(2, 300, 1, step_m=0.1) if isinstance(m, Odometry) or m.pose > 100]
    for m in late[20:40]:
        m.value[axis] += size
    return table_with(with_prior(2, late))


@pytest.mark.parametrize(("axis", "size"), [(0, 0.1), (2, 0.01)])
def test_error_bars_cover_the_truth_before_the_first_sighting_and_stay_tight_after_it(axis, size):
    table = slipping(axis, size)
    poses = table.snapshot(1).poses
    errors = poses.means - np.outer(poses.ids, [0.1, 0, 0])
    assert np.einsum("ni,nij,nj->n", errors, np.linalg.inv(poses.covariances), errors).max() < 14
    assert poses.covariances[poses.ids > 100, 0, 0].max() < 0.05**2
    assert table.snapshot(1).landmarks.covariances.max() < 0.1**2
    assert table.findings()[1].worst_m < 0.01


def test_it_is_listed_as_a_conflict_and_planners_are_told_too():
    table = slipping(0, 0.1)
    joint = json.loads(table.query(1, JointQuery((), (10,), 200)))
    assert table.status(1).conflicts == [{"kept": [(1, 1), (1, 101)], "rejected": [(1, 0)]}]
    assert joint["covariance"][0][0] > 2.0**2 / 6


def test_a_wrong_prior_on_a_pose_with_tags_in_view_widens_nothing():
    log = with_prior(2, drive(2, 300, 1, step_m=0.1))
    log[0].value[0] += 2.0
    table = table_with(log)
    table.assert_exact()
    assert not table.status(1).conflicts
