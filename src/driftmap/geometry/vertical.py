"""Roll and pitch, as the direction in which a pose sees the mine's z axis. Leading axes are a batch.

For Rz(yaw) Ry(pitch) Rx(roll), that *up* is (−sin pitch, sin roll cos pitch, cos roll cos pitch).
"""

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry.group import TINY, matrix_of, vector_of, wrapped
from driftmap.model.arrays import Floats


def up_of(tilt: Floats) -> Floats:
    roll, pitch = tilt[..., 0], tilt[..., 1]
    return vector_of(-np.sin(pitch), np.sin(roll) * np.cos(pitch), np.cos(roll) * np.cos(pitch))


def tilt_of(up: Floats) -> Floats:
    """Roll and pitch. `up` may have any length."""
    x, y, z = up[..., 0], up[..., 1], up[..., 2]
    return vector_of(np.arctan2(y, z), np.arctan2(-x, np.hypot(y, z)))


def tilt_residual(up: Floats, measured: Floats) -> tuple[Floats, Floats, Floats]:
    """The wrapped differences, and their Jacobians for a turn of the pose and for `up`, in its frame."""
    x, y, z = up[..., 0], up[..., 1], up[..., 2]
    across_square = y * y + z * z + TINY
    across = np.sqrt(across_square)
    fall = x / (across * (across_square + x * x))
    for_up = matrix_of(
        3,
        *(0.0, z / across_square, -y / across_square),
        *(-across / (across_square + x * x), y * fall, z * fall),
        *(0.0, 0.0, 0.0),
    )[..., :2, :]
    return wrapped(tilt_of(up) - measured), np.cross(for_up, up[..., None, :]), for_up


def level_axes(up: Floats) -> Floats:
    """A rotation whose last column is that direction."""
    up = up / np.linalg.norm(up, axis=-1, keepdims=True)
    side = np.cross(up, np.eye(3)[np.abs(up).argmin(axis=-1)])
    side /= np.linalg.norm(side, axis=-1, keepdims=True)
    return np.stack([np.cross(side, up), side, up], axis=-1)


def turn_between(one: Floats, other: Floats) -> Floats:
    """The least rotation that takes one direction to the other."""
    return np.asarray(Rotation.align_vectors(other, one)[0].as_matrix())
