"""Sums that share only tags in a line, as release 0.3 made them in space, are joined by their joints."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.path import summing
from driftmap.model.measurements import Odometry, PosePrior
from tests.engines.clustered import drives
from tests.engines.clustered.fleet.table import Table, renumbered


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("tries_pieces", [False, True], ids=["as release 0.3", "as now"])
def test_the_map_is_whole(seed, tries_pieces, monkeypatch):
    scatter = np.random.default_rng(seed).uniform(-0.3, 0.3, (40, 3))
    monkeypatch.setattr(
        drives, "tag_at", lambda dim, tag, spacing_m: [spacing_m * tag, 2, 1.5] + scatter[tag]
    )
    if not tries_pieces:
        monkeypatch.setattr(summing, "is_faithful", lambda *_: True)
    prior = PosePrior(seq=0, t=0.0, pose=0, value=[0.0] * 6 + [1.0], sigma=[0.02] * 3 + [0.002] * 3)
    drive = drives.drive(3, 150, seed, step_m=0.2, spacing_m=2.5, reach_m=8.0, scale=0.2)
    drive = [replace(m, sigma=[0.002] * 3 + [0.0005] * 3) if isinstance(m, Odometry) else m for m in drive]
    table = Table({0: renumbered([prior, *(replace(m, t=4 * m.t) for m in drive)]), 1: []})
    table.at(20.0, lambda: table.reboot(0))
    table.rest()
    assert tries_pieces or table.status(1).engine["sums"]
    table.assert_exact(within_m=0.01, within_rad=0.001)
