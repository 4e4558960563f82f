"""Tilts in the batch problem: their residual, and a first guess that stands upright.

The state is always in the mine's axes, so a part that nothing ties to the mine is free only to shift and yaw.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry import GROUPS
from driftmap.geometry.group import wrapped
from driftmap.model.arrays import Floats, Ints

UP = np.array([0.0, 0.0, 1.0])
# A reading counts as vertical (see docs/api.md) if its pitch's cosine is under this, and so many sigmas.
_CONE, _SIGMAS = 0.2, 4.0


def linearised(poses: Floats, measured: Floats, roots: Floats) -> tuple[Floats, Floats]:
    """The residuals and Jacobians. A vertical reading counts as a level one from a sensor so turned."""
    residuals, slopes = _by_euler_angles(poses, measured)
    rims = np.minimum(_CONE, _SIGMAS / np.hypot(roots[:, 0, 1], roots[:, 1, 1]))
    if len(steep := np.flatnonzero(np.abs(np.cos(measured[:, 1])) < rims)):
        mount = Rotation.from_euler("xy", measured[steep])
        gains = np.column_stack([1 / rims[steep], np.ones(len(steep))])
        sensors = np.hstack(
            [poses[steep, :3], (Rotation.from_quat(poses[steep, 3:]) * mount.inv()).as_quat()]
        )
        angles, rates = _by_euler_angles(sensors, np.zeros(2))
        residuals[steep] = gains * angles
        slopes[steep, :, 3:] = gains[..., None] * rates[..., 3:] @ mount.as_matrix()
    return residuals, slopes


def _by_euler_angles(poses: Floats, measured: Floats) -> tuple[Floats, Floats]:
    """The Jacobians are the angles' rates for a turn about the pose's axes."""
    x, y, z, w = poses[:, 3:].T
    sine, side, top = 2 * (w * y - x * z), 2 * (w * x + y * z), 1 - 2 * (x * x + y * y)
    roll, pitch = np.arctan2(side, top), np.arctan2(sine, np.hypot(side, top))
    slopes = np.zeros((len(poses), 2, 6))
    slopes[:, 0, 3] = 1.0
    slopes[:, 0, 4], slopes[:, 0, 5] = np.sin(roll) * np.tan(pitch), np.cos(roll) * np.tan(pitch)
    slopes[:, 1, 4], slopes[:, 1, 5] = np.cos(roll), -np.sin(roll)
    return wrapped(np.column_stack([roll, pitch]) - measured), slopes


class Plumbs(NamedTuple):
    """Some poses, and which way is up in the frame of each."""

    poses: Ints
    ups: Floats

    @classmethod
    def of(cls, poses: Ints, tilts: Floats) -> "Plumbs":
        return cls(poses, Rotation.from_euler("xy", tilts).apply(UP, inverse=True).reshape(-1, 3))


NO_PLUMBS = Plumbs(np.empty(0, dtype=np.int64), np.empty((0, 3)))


def stand_up(state: Floats, parts: Ints, plumbs: Plumbs, of_landmarks: Ints | None = None) -> None:
    """Turns each part but the mine's, 0, so that its tilts point up. `parts` labels the poses."""
    group, poses, points = GROUPS[3], state[: len(parts)], state[len(parts) :, :3]
    is_known = ~np.isnan(state[plumbs.poses, 0])
    for part in np.setdiff1d(parts[plumbs.poses[is_known]], [0]).tolist():
        own = is_known & (parts[plumbs.poses] == part)
        ups = np.einsum("nij,nj->ni", group.rotation(state[plumbs.poses[own]]), plumbs.ups[own])
        typical = ups[(ups @ ups.sum(axis=0)).argmax()]
        turn = np.append(np.zeros(3), Rotation.align_vectors(UP, typical)[0].as_quat())
        poses[parts == part] = group.compose(turn, poses[parts == part])
        if of_landmarks is not None:
            points[of_landmarks == part] = group.from_local(turn, points[of_landmarks == part])
