"""A tag that no one place explains, such as one on a vehicle, or one whose reading is stuck."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import Owner, with_prior


def driving_off(m):
    group = GROUPS[2]
    return group.polar(group.cartesian(np.array(m.value)) + np.array([0.03 * m.pose, 0.0]))[0].tolist()


def stuck(m):
    return [m.value[0], 0.0]


@pytest.mark.parametrize("reading", [driving_off, stuck])
def test_it_goes_to_the_judge_and_the_path_stays_whole(reading):
    log = with_prior(2, drive(2, 400, spacing_m=4.0))
    restless = [m for m in log if isinstance(m, Sighting) and m.landmark == 3]
    for m in restless:
        m.value = reading(m)
    owner = Owner(2, log).feed()
    issued, steps = owner.last_step.issued, {m.seq for m in log if isinstance(m, Odometry)}
    assert owner.covered() == list(range(len(log)))
    assert set(owner.left_out()) <= {m.seq for m in restless}
    assert steps.isdisjoint(issued.doubtful.tolist())
    assert len(issued.doubtful) + len(owner.left_out()) > 0.7 * len(restless)


def test_a_trusted_sighting_is_kept_though_the_rest_of_its_track_disagrees():
    log = drive(2, 300)
    log = with_prior(2, [*log, replace(log[-1], value=[100.0, 2.0], trusted=True)])
    table = Table({0: log})
    table.run_for(25.0)
    assert table.included(0) == {0: [[0, len(log) - 1]]}
    assert len(log) - 1 not in table.snapshot(0).evidence.rejected[:, 1]
