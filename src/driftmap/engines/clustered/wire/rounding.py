"""Rounds poses, times and square roots of information to what they are worth."""

from collections.abc import Sequence
from functools import cache

import numpy as np

from driftmap.gaussian import regular
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

TICKS_PER_S = 16
FINEST = -32  # The exponent of a step that leaves room for coordinates of a thousand million metres.


def flat_pose(group: Group, pose: Floats) -> Floats:
    """A pose's position and rotation vector."""
    if group.size == group.dof:
        return pose
    return np.concatenate([pose[..., : group.dim], group.log(pose)[..., group.dim :]], axis=-1)


def pose_from_flat(group: Group, flat: Floats) -> Floats:
    if group.size == group.dof:
        return flat
    pose = group.exp(flat)
    pose[..., : group.dim] = flat[..., : group.dim]
    return pose


def exponents_below(wanted: Floats) -> Ints:
    """Of the powers of two that are no larger."""
    return np.frexp(np.clip(wanted, 2.0**-200, 2.0**200))[1].astype(np.int64) - 1


def counted(values: Floats, exponents: Ints | int) -> Ints:
    """In whole steps of those powers of two."""
    return np.rint(np.ldexp(values, -np.asarray(exponents))).astype(np.int64)


def gaps(ascending: Ints | Sequence[int]) -> Ints:
    """Small numbers, whose running sum is the given ones."""
    values = np.array(ascending, dtype=np.int64).ravel()
    values[1:] -= values[:-1].copy()
    return values


@cache
def above_diagonal(size: int) -> tuple[Ints, Ints]:
    rows, columns = np.triu_indices(size, 1)
    return rows, columns


def write_root(root: Floats, bits: int) -> tuple[Ints, Ints, Ints]:
    """An upper-triangular root, so that every direction's sigma is right to about 2^-bits.

    Returns each column's exponent, and the diagonal and the rest in steps of those.
    """
    sigmas = np.linalg.norm(regular.inverse(root), axis=1)
    exponents = exponents_below(
        np.maximum(2.0**-bits / sigmas, np.abs(root).max(axis=0, initial=0.0) * 2.0**-60)
    )
    steps = counted(root * np.where(np.diag(root) < 0, -1.0, 1.0)[:, None], exponents)
    return exponents, np.maximum(np.diag(steps), 1), steps[above_diagonal(len(root))]


def read_root(exponents: Ints, diagonal: Ints, rest: Ints) -> Floats:
    root = np.diag(diagonal.astype(np.float64))
    root[above_diagonal(len(root))] = rest
    return np.ldexp(root, exponents)
