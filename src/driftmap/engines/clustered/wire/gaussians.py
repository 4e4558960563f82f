"""Rounds poses and square roots of information to what they are worth."""

from functools import cache

import numpy as np

from driftmap.engines.clustered.wire.integers import Reader, Writer
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

_EXACT_BITS = 14  # For a single measurement, which is sent once and never linearised again.


def flat_pose(group: Group, pose: Floats) -> Floats:
    """A pose's position and rotation vector."""
    if group.size == group.dof:
        return np.array(pose)
    return np.concatenate([pose[..., : group.dim], group.log(pose)[..., group.dim :]], axis=-1)


def pose_from_flat(group: Group, flat: Floats) -> Floats:
    if group.size == group.dof:
        return flat
    pose = group.exp(flat)
    pose[..., : group.dim] = flat[..., : group.dim]
    return pose


@cache
def _upper(size: int) -> tuple[Ints, Ints]:
    """A triangle's entries, diagonal by diagonal, so that neighbours are of similar size."""
    rows, columns = np.triu_indices(size)
    order = np.argsort(columns - rows, kind="stable")
    return rows[order], columns[order]


def write_steps(out: Writer, wanted: Floats) -> Floats:
    """Powers of two, none larger than wanted."""
    exponents = np.floor(np.log2(np.clip(wanted, 2.0**-200, 2.0**200))).astype(np.int64)
    out.array(np.diff(exponents, prepend=0))
    return np.exp2(exponents)


def read_steps(source: Reader, count: int) -> Floats:
    return np.exp2(source.array(count).cumsum())


def write_root(out: Writer, root: Floats, bits: int) -> Floats:
    """An upper-triangular root, rounded so that every direction's sigma is right to about 2^-bits."""
    if not len(root):
        return root
    sigmas = np.linalg.norm(np.linalg.inv(root), axis=1)
    steps = write_steps(out, np.maximum(2.0**-bits / sigmas, np.abs(root).max(axis=0) * 2.0**-60))
    (rows, columns), rounded = _upper(len(root)), np.zeros_like(root)
    positive = root * np.where(np.diag(root) < 0, -1.0, 1.0)[:, None]
    np.fill_diagonal(positive, np.maximum(np.diag(positive), steps))
    rounded[rows, columns] = out.rounded(positive[rows, columns], steps[columns])
    return rounded


def read_root(source: Reader, size: int) -> Floats:
    steps, (rows, columns), root = read_steps(source, size), _upper(size), np.zeros((size, size))
    root[rows, columns] = source.array(len(rows))
    return root * steps


def write_exact(out: Writer, value: Floats, root: Floats) -> None:
    """One measurement: a point or flat pose, and its noise."""
    out.rounded(value, _value_steps(write_root(out, root, _EXACT_BITS)))


def read_exact(source: Reader, size: int) -> tuple[Floats, Floats]:
    root = read_root(source, size)
    return source.rounded((size,), _value_steps(root)), root


def _value_steps(root: Floats) -> Floats:
    # The floor leaves room for coordinates of a thousand million metres. The ceiling is for loose sigmas,
    # whose rounding adds up along a path to more than the 1 cm.
    return np.clip(np.ldexp(1.0, -_EXACT_BITS - np.frexp(np.abs(root).max(axis=0))[1]), 2.0**-32, 2.0**-18)
