"""A wheel slips in the last step before a robot parks, when few sightings can test it yet."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    ("dim", "slip_m"),
    [
        (2, 0.15),
        pytest.param(2, 0.1, marks=open_bug("the judge's gate is wider than the owner's")),
        pytest.param(3, 0.15, marks=open_bug("with two tags in view it is summed, and the next step blamed")),
    ],
)
def test_a_skid_before_a_stop_is_all_that_is_rejected(dim, slip_m):
    log = with_prior(dim, drive(dim, 400))
    [step] = [m for m in log if isinstance(m, Odometry) and m.to == 199]
    step.value[0] += slip_m
    table = Table({0: [replace(m, t=m.t + 6 * (m.t > step.t)) for m in log]}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, step.seq]]
    table.assert_exact()
