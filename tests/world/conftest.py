from collections import defaultdict

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Survey


def _whitened(shift, robot, kind, items, landmarks):
    group, values = GROUPS[shift.scenario.dimension], np.array([m.value for m in items])

    def poses(field):
        return shift.true_poses(robot, [getattr(m, field) for m in items])

    if kind is Odometry:
        residual = group.pose_residual(poses("from_"), poses("to"), values)[0]
    elif kind is Closure:
        peers = np.concatenate([shift.true_poses(m.peer, [m.peer_pose]) for m in items])
        residual = group.pose_residual(poses("pose"), peers, values)[0]
    elif kind is PosePrior:
        residual = group.difference(values, poses("pose"))
    elif kind is Sighting:
        residual = group.polar_residual(
            poses("pose"), np.array([landmarks[m.landmark] for m in items]), values
        )[0]
    else:
        residual = np.array([landmarks[m.landmark] for m in items]) - values
    return residual / np.array([m.sigma for m in items])


@pytest.fixture(scope="session")
def residuals_at_truth():
    """For a shift: by kind, the whitened residuals at the truth, and which of them are labelled false."""

    def of(shift):
        truth, rows, labels = shift.truth(), defaultdict(list), defaultdict(list)
        false = set(truth.false)
        for robot in shift.robots:
            stream = list(shift.measurements(robot))
            for kind in (PosePrior, Odometry, Sighting, Closure, Survey):
                if items := [m for m in stream if isinstance(m, kind)]:
                    rows[kind].append(_whitened(shift, robot, kind, items, truth.landmarks))
                    labels[kind] += [(robot, m.seq) in false for m in items]
        return {kind: (np.concatenate(rows[kind]), np.array(labels[kind])) for kind in rows}

    return of
