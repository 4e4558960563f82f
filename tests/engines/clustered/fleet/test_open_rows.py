"""Open bugs of the README that no other file is the place for."""

import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.formats import open_source
from driftmap.model.measurements import Odometry
from driftmap.virtual.fleet import VirtualFleet
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_noisy_robots import understating
from tests.engines.clustered.fleet.test_sparse_slips import with_slip
from tests.engines.clustered.owner import with_prior


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("it keeps the sightings that its peers reject")
def test_a_noisy_robot_has_the_map_of_its_peers():
    logs = {robot: with_prior(2, drive(2, 300, robot, step_m=0.1, spacing_m=4.0)) for robot in range(2)}
    table = Table({**logs, 2: understating(10, True)}).rest()
    own, peers = table.snapshot(2).landmarks, table.snapshot(0).landmarks
    np.testing.assert_allclose(own.means, peers.means, atol=1e-4)


@pytest.mark.parametrize("apart", [pytest.param(2, marks=open_bug("each hides the other")), 8])
def test_two_slips_close_together_are_both_rejected(apart):
    log, seq = with_slip(105)
    [step] = [m for m in log if isinstance(m, Odometry) and m.to == 105 + apart]
    step.value[0] += 1.0
    snapshot = Table({0: log, 1: with_prior(2, drive(2, 30, 1, spacing_m=25.0))}).rest().snapshot(0)
    assert snapshot.evidence.rejected.tolist() == [[0, seq], [0, step.seq]]


@pytest.mark.long
@open_bug("no gap parts its true closures from its false ones")
def test_a_hard_pose_graph_ends_near_the_best_known_cost(public_data):
    source = open_source(public_data / "multi/mit_tunnels")
    fleet = VirtualFleet(source, "clustered", 0)
    fleet.run_shift()
    fleet.settle(30.0)
    assert batch.solve(source.measurements, fleet.snapshot(0).evidence).cost < 2 * 2205.88
