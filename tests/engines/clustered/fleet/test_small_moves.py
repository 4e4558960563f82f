"""A tag that is knocked a little aside is disputed, and bends nothing. A trusted sighting never goes."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior

TAG = 7


def second_pass(moved_m, scale, name):
    group, log = GROUPS[2], with_prior(2, drive(2, 600, 1, step_m=0.1, spacing_m=4.0, scale=scale))
    for m in log:
        m.t += 40.0
        if isinstance(m, Sighting) and m.landmark == TAG:
            point = group.cartesian(np.array(m.value)) + moved_m * np.array([0.6, 0.8])
            m.value, m.landmark = group.polar(point)[0].tolist(), name
    return log


TOO_SMALL = pytest.mark.xfail(
    strict=True, reason="a move of under ten sigmas of a piece passes for a long tail"
)


@pytest.mark.parametrize(
    ("moved_m", "scale"),
    [
        (0.1, 0.1),
        (0.05, 0.1),
        (0.15, 1.0),
        pytest.param(0.04, 1.0, marks=TOO_SMALL),
    ],
)
def test_the_other_tags_are_where_they_would_be_if_it_were_a_new_tag(moved_m, scale):
    first = with_prior(2, drive(2, 600, step_m=0.1, spacing_m=4.0, scale=scale))
    moved, renamed = (
        Table({0: first, 1: second_pass(moved_m, scale, name)}).rest().snapshot(0).landmarks
        for name in (TAG, 99)
    )
    assert moved.disputed.tolist() == [TAG]
    assert np.abs(moved.means - renamed.means[:-1])[moved.ids != TAG].max() < 0.005


def test_a_trusted_sighting_stays_though_all_the_others_of_its_tag_disagree():
    log = with_prior(2, drive(2, 300))
    log = renumbered([*log, replace(log[-1], value=[100.0, 2.0], trusted=True)])
    table = Table({0: log})
    table.run_shift()
    table.run_for(10.0)
    assert [0, len(log) - 1] not in table.snapshot(0).evidence.rejected.tolist()
