"""A conflict stops the quick pose only where its other side would move the vehicle."""

import json

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import PosePrior, Sighting
from driftmap.robot.queries import PosesQuery
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_every_route import faults_against, post, quick_pose
from tests.engines.clustered.fleet.test_pose_reports import prior_at


def waits_beside_a_conflict(dim, priors, aside_m):
    """Robot 1 has two priors that are 3 m apart. Aside, it has tags of its own. Robot 0 then drives on."""
    seen = drive(dim, 100, seed=1, reach_m=20)
    peer = [replace(m, landmark=aside_m + m.landmark) if isinstance(m, Sighting) else m for m in seen]
    torn = prior_at(0, dim, aside_m), prior_at(4, dim, aside_m + 3)
    peer = renumbered(sorted([*torn, *peer], key=lambda m: m.t))
    own = renumbered(sorted([*priors, *drive(dim, 120, reach_m=20)], key=lambda m: m.t))
    table, waits = Table({0: [m for m in own if m.t < 5], 1: peer}).rest(), 0
    [conflict] = table.status(0).conflicts
    assert all(isinstance(peer[seq], PosePrior) for side in conflict.values() for _, seq in side)
    table.pose(0)
    for pose in range(100, 120):
        post(table, 0, [m for m in own if round(20 * m.t) == pose])
        waits += table.robot(0).front.reckoned() is None
        quick = quick_pose(table)
        [full] = json.loads(table.query(0, PosesQuery(pose)))["poses"]
        assert faults_against(full, quick) == []
    return waits


@pytest.mark.parametrize("dim", [2, 3])
def test_a_conflict_in_another_part_of_the_mine_holds_up_no_call(dim):
    assert waits_beside_a_conflict(dim, [prior_at(t, dim) for t in (1, 2, 3)], aside_m=500) == 0


@pytest.mark.parametrize("dim", [2, 3])
def test_one_that_the_pose_hangs_from_holds_up_every_call(dim):
    assert waits_beside_a_conflict(dim, [], aside_m=0) == 20
