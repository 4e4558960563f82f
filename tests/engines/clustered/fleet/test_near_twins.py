"""A tag's replacement is hung beside it, with the same id, and the old one is left up."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior

TAG = 5


def seen_by_position(offset_of):
    rng, log = np.random.default_rng(0), drive(2, 500, step_m=0.1, spacing_m=4.0)
    for m in (m for m in log if isinstance(m, Sighting)):
        point = tag_at(2, m.landmark, 4.0) - [0.1 * m.pose, 0] + (m.landmark == TAG) * offset_of(rng)
        log[m.seq] = replace(m, model="position", value=rng.normal(point, 0.05).tolist(), sigma=[0.05, 0.05])
    return Table({0: with_prior(2, log)}).rest()


@pytest.mark.parametrize("gap_m", [0.4, 0.7])
def test_twins_that_are_under_a_metre_apart_are_disputed(gap_m):
    gap = gap_m * np.array([0.6, 0.8])
    table = seen_by_position(lambda rng: rng.integers(2) * gap)
    tags = table.snapshot(0).landmarks
    assert tags.disputed.tolist() == [TAG]
    off = tag_at(2, TAG, 4.0) + np.array([0 * gap, gap]) - tags.means[TAG]
    assert (np.einsum("ni,in->n", off, np.linalg.solve(tags.covariances[TAG], off.T)) < 6).all()
    table.assert_exact()


def test_a_tag_that_is_only_seen_noisily_is_not():
    table = seen_by_position(lambda rng: np.array([rng.uniform(-0.2, 0.2), 0]))
    assert not len(table.snapshot(0).landmarks.disputed)
