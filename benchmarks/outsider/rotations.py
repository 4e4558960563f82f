"""Rotations in the plane and in space, on whole arrays, and the API's way of writing a pose."""

import numpy as np
from scipy.spatial.transform import Rotation


def exp(angles):
    """Rows of one angle, or of a rotation vector, as matrices."""
    if angles.shape[-1] == 3:
        return Rotation.from_rotvec(angles).as_matrix()
    cos, sin = np.cos(angles), np.sin(angles)
    return np.stack([np.concatenate([cos, -sin], -1), np.concatenate([sin, cos], -1)], -2)


def log(turns):
    if turns.shape[-1] == 2:
        return np.arctan2(turns[..., 1, :1], turns[..., 0, :1])
    axes = (turns[..., [2, 0, 1], [1, 2, 0]] - turns[..., [1, 2, 0], [2, 0, 1]]) / 2
    sin, cos = np.linalg.norm(axes, axis=-1), (np.einsum("...ii", turns) - 1) / 2
    return axes / np.sinc(np.arctan2(sin, cos) / np.pi)[..., None]


def into(turns, vectors):
    """The vectors along the turned axes."""
    return np.einsum("...ji,...j->...i", turns, vectors)


def between(first, second):
    """The second pose in the frame of the first. A pose is a position and a rotation matrix."""
    return into(first[1], second[0] - first[0]), first[1].swapaxes(-1, -2) @ second[1]


def pose_of(values):
    values = np.asarray(values, dtype=float)
    if values.shape[-1] == 3:
        return values[..., :2], exp(values[..., 2:])
    return values[..., :3], Rotation.from_quat(values[..., 3:]).as_matrix()


def values_of(places, turns):
    angles = log(turns) if turns.shape[-1] == 2 else Rotation.from_matrix(turns).as_quat()
    return np.concatenate([places, angles], -1)


def range_and_bearing(seen):
    level = np.hypot(seen[..., 0], seen[..., 1])
    rows = [np.linalg.norm(seen, axis=-1), np.arctan2(seen[..., 1], seen[..., 0])]
    return np.stack(rows if seen.shape[-1] == 2 else [*rows, np.arctan2(seen[..., 2], level)], -1)


def roll_and_pitch(turns):
    return np.stack([np.arctan2(turns[..., 2, 1], turns[..., 2, 2]), -np.arcsin(turns[..., 2, 0])], -1)
