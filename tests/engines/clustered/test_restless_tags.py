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


@pytest.mark.parametrize(("off_m", "is_kept"), [(3.0, True), (90.0, False)], ids=["60 sigma", "1,800 sigma"])
def test_a_trusted_sighting_is_kept_against_the_rest_of_its_track_until_trust_ends(off_m, is_kept):
    log = drive(2, 300)
    range_m, bearing = log[-1].value
    log = with_prior(2, [*log, replace(log[-1], value=[range_m + off_m, bearing], trusted=True)])
    table, seq = Table({0: log}), len(log) - 1
    table.run_for(25.0)
    assert table.included(0) == {0: [[0, seq]]}
    assert (seq not in table.snapshot(0).evidence.rejected[:, 1]) == is_kept
    assert table.status(0).distrusted == ([] if is_kept else [(0, seq, seq)])
