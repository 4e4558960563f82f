"""Poses in the short stretches between frequent pins, where a tag may have only one rough sighting."""

import numpy as np
import pytest

from driftmap.model.measurements import PosePrior, Sighting
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_rough_sensors import USUAL, drive


@pytest.mark.parametrize("sigma", [(0.02, 0.3), (2.0, 0.003)], ids=["ranges", "bearings"])
def test_they_are_at_the_batch_though_the_stretch_alone_puts_a_tag_metres_off(sigma):
    rng, fix = np.random.default_rng(0), [0.3, 0.3, 0.1]
    lidar, other = drive(1, USUAL), drive(2, sigma)
    log = [m for m in lidar if not isinstance(m, Sighting) or m.pose % 10 == 0]
    log += [m for m in other if isinstance(m, Sighting) and m.pose % 10 == 5]
    for pose in range(10, 400, 10):
        value = rng.normal([0.1 * pose, 0.0, 0.0], fix).tolist()
        log.append(PosePrior(seq=0, t=pose / 10, pose=pose, value=value, sigma=fix))
    table = Table({0: renumbered(sorted(log, key=lambda m: m.t))}).rest()
    engine = table.engine(0)
    listed = engine.poses(0, 399, 1)
    for pose in range(5, 400, 10):
        assert listed.means[pose] == pytest.approx(engine.joint([], [pose], None).pose_means[0], abs=3e-4)
    table.assert_exact()
