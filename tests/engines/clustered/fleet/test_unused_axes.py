"""Wheel odometry in space, with a variance of 1e10 for height, roll and pitch, round a loop."""

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior
from tests.engines.clustered.fleet.table import Table, renumbered

POSES, WHEELS, TIGHT = 40, [0.02, 0.02, 1e5, 1e5, 1e5, 0.005], [0.05] * 3 + [0.01] * 3


def test_error_bars_are_never_too_tight_and_outlast_a_restart():
    group, rng = GROUPS[3], np.random.default_rng(0)

    def step(count, sigma):
        noise = rng.normal(size=6) * sigma * [1, 1, 0, 0, 0, 1]
        return group.exp(count * np.array([1.5, 0, 0, 0, 0, 2 * np.pi / POSES]) + noise).tolist()

    log = [PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=[1e-4] * 3 + [1e-5] * 3)]
    log += [Odometry(seq=0, t=0.0, from_=n, to=n + 1, value=step(1, WHEELS), sigma=WHEELS) for n in range(39)]
    log += [
        Closure(seq=0, t=0.0, pose=a, peer=0, peer_pose=b, value=step(POSES + b - a, TIGHT), sigma=TIGHT)
        for a, b in [(39, 0), (38, 1)]
    ]
    table = Table({0: renumbered(log)}).rest()
    before, [finding] = table.snapshot(0), table.findings()
    assert not len(before.evidence.rejected)
    assert finding.worst_m < 0.001
    assert finding.smallest_ratio >= 1
    table.reboot(0)
    table.rest().assert_same(before)
