"""A tag that one far sighting places swings with that sighting's pose."""

import numpy as np
import pytest

from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.contact import assert_each_is_right, moments
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located


@pytest.mark.parametrize("sighter", [0, 1], ids=["owner", "peer"])
def test_it_is_right_whether_a_closure_beside_that_pose_comes_before_its_conditional_or_after(sighter):
    logs = {robot: located(400, robot) for robot in (0, 1)}
    at = next(m.seq for m in logs[sighter] if getattr(m, "to", 0) == 201)
    logs[sighter].insert(
        at, Sighting(seq=0, t=0.0, pose=200, landmark=99, value=[80.0, 0.1], sigma=[0.05, 0.01])
    )
    table = Table({robot: renumbered(log) for robot, log in logs.items()} | {2: []}).rest()
    table.isolate(2)
    table.give(0, [closure(pose, 1, pose, [0, 0, 0.015]) for pose in range(197, 203, 2)])
    table.run_for(10.0)
    snapshots = [*moments(table.rest(), 2, 0, seed=1)]
    assert np.isin(99, snapshots[-1].landmarks.ids)
    assert_each_is_right(snapshots, table.logs)
