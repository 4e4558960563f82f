"""Drives and flights with ranges alone, to beacons that nobody has surveyed."""

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting
from tests.engines.clustered.fleet.table import renumbered


def ranged(
    seed, beacons, dim=2, stands=0, poses=140, step_m=0.1, turn=0.0, odometry=(0.1, 0.01), range_m=0.5
):
    """A log and the beacons' places. It stands for so many poses; every second one has a range."""
    group, rng = GROUPS[dim], np.random.default_rng(seed)
    places, turns = rng.uniform(-25, 25, (beacons, dim)) * [1, 1, 0.2][:dim], group.dof - dim
    pose, placed = group.identity(), [0.05] * dim + [0.02] * turns
    moved, rough = [odometry[0]] * dim + [odometry[1]] * turns, [range_m] + [1000.0] * (dim - 1)
    log = [PosePrior(seq=0, t=0.0, pose=0, value=pose.tolist(), sigma=placed)]
    for n in range(1, poses):
        step = group.exp(np.r_[step_m, np.zeros(group.dof - 2), turn] * (n > stands))
        pose, value = group.compose(pose, step), group.retract(step, rng.normal(size=group.dof) * moved / 4)
        log.append(Odometry(seq=0, t=n / 10, from_=n - 1, to=n, value=value.tolist(), sigma=moved))
        if not n % 2:
            beacon = n // 2 % beacons
            away = [float(np.linalg.norm(places[beacon] - pose[:dim]) + rng.normal() * range_m / 2)]
            log.append(
                Sighting(
                    seq=0, t=n / 10, pose=n, landmark=beacon, value=away + [0.0] * (dim - 1), sigma=rough
                )
            )
    return renumbered(log), places
