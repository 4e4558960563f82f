"""Hand-made drives at the edges of what tilts and calibration cover."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry, PosePrior, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_tilts import GROUP, tilted, with_prior


@pytest.mark.parametrize("has_prior", [True, False])
@pytest.mark.parametrize("pitch", [-1.2, -1.55, 1.37, np.pi / 2])
def test_a_steep_drive_with_tilts_is_at_the_batch_and_no_tighter(pitch, has_prior):
    start = GROUP.exp(np.array([0, 0, 0, 0, pitch, 0]))
    for seed in range(3):
        log = tilted(drive(3, 600, seed=seed), start, every=10, seed=seed)
        [finding] = Table({0: with_prior(log, start) if has_prior else log}).rest().findings()
        assert finding.compared and finding.near, finding.distance
        assert finding.smallest_ratio >= 1


@pytest.mark.parametrize("tagged_s", [60, 40])
def test_the_newest_pose_covers_a_biased_gyro_and_wheels_beyond_the_last_tag(tagged_s):
    prior = PosePrior(seq=0, t=0.0, pose=0, value=[0.0] * 3, sigma=[0.02, 0.02, 0.002])
    squares = []
    for seed in range(8):
        error = np.random.default_rng([seed, 1]).normal(0, [0.01, 0, 0.00175]) / 20  # 1% and 0.1°/s.
        log = [
            replace(m, value=(m.value + error).tolist()) if isinstance(m, Odometry) else m
            for m in drive(2, 1200, seed=seed)
            if not isinstance(m, Sighting) or m.t < tagged_s
        ]
        pose = Table({0: renumbered([prior, *log])}).rest().pose(0)
        miss = np.subtract(pose.mean, [60, 0, 0])[:2]
        squares.append(miss @ np.linalg.solve(np.array(pose.covariance)[:2, :2], miss))
    assert max(squares) < 4**2, np.round(squares)
