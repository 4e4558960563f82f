"""Roll and pitch, as the direction in which a pose sees the mine's z axis. Leading axes are a batch.

For Rz(yaw) Ry(pitch) Rx(roll), that *up* is (−sin pitch, sin roll cos pitch, cos roll cos pitch).

Roll has no meaning where the pose points straight up or down. A reading within a few sigmas of that may
be of a pose on the far side, and the differences then have no minimum. So it is compared by the two angles
from its own up, along and across its meridian. Roll's sigma counts as at the rim of that cone.
"""

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry.group import TINY, matrix_of, times, vector_of, wrapped
from driftmap.model.arrays import Bools, Floats

_RIM_SIGMAS = 4.0  # Of the pitch.
_STEEP = 0.2  # The cosine of a pitch that is 11.5° from the vertical. No cone is wider.
_TIE_BREAK_M = 1e-3  # If the points leave the choice open, the least rotation wins.


def is_steep(tilt: Floats) -> Bools:
    """Whether a few milliradians change its weight by more than a linearisation can allow for."""
    return np.asarray(np.abs(np.cos(tilt[..., 1])) < _STEEP)


def up_of(tilt: Floats) -> Floats:
    roll, pitch = tilt[..., 0], tilt[..., 1]
    return vector_of(-np.sin(pitch), np.sin(roll) * np.cos(pitch), np.cos(roll) * np.cos(pitch))


def tilt_of(up: Floats) -> Floats:
    """Roll and pitch. `up` may have any length."""
    x, y, z = up[..., 0], up[..., 1], up[..., 2]
    return vector_of(np.arctan2(y, z), np.arctan2(-x, np.hypot(y, z)))


def tilt_residual(up: Floats, measured: Floats, weights: Floats) -> tuple[Floats, Floats, Floats]:
    """The wrapped differences, and their Jacobians for a turn of the pose and for `up`, in its frame.

    `weights` are the pitches' columns of the roots of their information.
    """
    residual, for_up = wrapped(tilt_of(up) - measured), _slopes(up)
    gains = np.maximum(np.linalg.norm(weights, axis=-1) / _RIM_SIGMAS, 1 / _STEEP)
    if (inside := np.abs(np.cos(measured[..., 1])) * gains < 1).any():
        roll, own = measured[inside, 0], up_of(measured[inside])
        across = vector_of(0 * roll, np.cos(roll), -np.sin(roll))
        axes = np.stack([np.cross(across, own), across, own], axis=1)
        seen, scales = times(axes, up[inside]), vector_of(gains[inside], np.ones(len(roll)))
        residual[inside], for_up[inside] = scales * tilt_of(seen), scales[..., None] * _slopes(seen) @ axes
    return residual, np.cross(for_up, up[..., None, :]), for_up


def _slopes(up: Floats) -> Floats:
    """Of `tilt_of`."""
    x, y, z = up[..., 0], up[..., 1], up[..., 2]
    across_square = y * y + z * z + TINY
    across = np.sqrt(across_square)
    fall = x / (across * (across_square + x * x))
    return matrix_of(
        3,
        *(0.0, z / across_square, -y / across_square),
        *(-across / (across_square + x * x), y * fall, z * fall),
        *(0.0, 0.0, 0.0),
    )[..., :2, :]


def level_axes(up: Floats) -> Floats:
    """A rotation whose last column is that direction."""
    up = up / np.linalg.norm(up, axis=-1, keepdims=True)
    side = np.cross(up, np.eye(3)[np.abs(up).argmin(axis=-1)])
    side /= np.linalg.norm(side, axis=-1, keepdims=True)
    return np.stack([np.cross(side, up), side, up], axis=-1)


def turn_between(one: Floats, other: Floats, spared: Floats) -> Floats:
    """Of the rotations that take one direction to the other, the one that moves the `spared` points least."""
    spared = np.vstack([spared, _TIE_BREAK_M * np.eye(3)])
    weights = np.append(np.inf, np.ones(len(spared)))
    return np.asarray(Rotation.align_vectors([other, *spared], [one, *spared], weights)[0].as_matrix())
