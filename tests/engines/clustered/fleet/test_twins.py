"""One id at two places, where few tags are in view or their ranges are rough."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry, Sighting
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def renamed(log, tag, name):
    return [replace(m, landmark=name) if isinstance(m, Sighting) and m.landmark == tag else m for m in log]


def test_a_backlog_whose_pieces_share_one_tag_each_is_not_folded_by_a_twin():
    log = with_prior(2, drive(2, 600, step_m=0.1, spacing_m=7.0, reach_m=5.0))
    table = Table({0: [], 1: []})
    table.run_for(130.0)
    table.give(0, [replace(m, t=2 * m.t) for m in renamed(log, 5, 1)])
    table.run_for(1.0)
    tags = table.rest().snapshot(1).landmarks
    assert tags.disputed.tolist() == [1]
    assert np.abs(tags.means - [tag_at(2, tag, 7.0) for tag in tags.ids])[tags.ids != 1].max() < 1.0
    table.assert_exact()


@pytest.mark.parametrize("seed", range(2))
def test_a_twin_that_a_camera_sees_gets_no_step_rejected(seed):
    rng = np.random.default_rng(seed)
    log, exact = (drive(2, 500, seed, 0.1, 6.0, start_m=seed / 2, scale=x) for x in (1.0, 0.0))
    for m, true in zip(log, exact, strict=True):
        m.t *= 2
        if isinstance(m, Sighting):
            m.sigma = [0.008 * true.value[0] ** 2, 0.002]
            m.value = rng.normal(true.value, m.sigma).tolist()
    log = with_prior(2, log)
    snapshot = Table({0: renamed(log, 6, 1)}).rest().snapshot(0)
    assert snapshot.landmarks.disputed.tolist() == [1]
    assert not any(isinstance(log[seq], Odometry) for seq in snapshot.evidence.rejected[:, 1])
