"""A piece's square root of information, whose rows are each stated in terms of the rows before.

The columns are the landmarks' coordinates and then the last pose's, all along the anchor's axes. Row k is

    scale · (x[k] − where a rigid motion of the landmarks before it would put it) + Σ share[j] · row[j]

Rows are rotated as they come, so that only the first `dof` feel a rigid motion. Every constant here is part
of the format.
"""

import math

import numpy as np

from driftmap.gaussian import regular
from driftmap.model.arrays import Bools, Floats
from driftmap.upgrade.release_0_2.codes import Bits


def read_root(source: Bits, points: Floats, end: Floats | None, near: Bools | None, bits: int) -> Floats:
    """`end` is the last pose's position, if it has rows. With `near`, those touch only these landmarks."""
    (count, dim), size = points.shape, points.size
    dof, spatial = 3 * (dim - 1), _in_space(points)
    width = size + dof * (end is not None)
    rows, guides, sizes = np.zeros((width, width)), np.zeros(count), [[0] * width for _ in range(4)]
    motions = _motions(spatial, dim).reshape(size, dof)
    level, zeros, variance, basis, first = 7 << bits, 0, 0.0, rows, 0
    for k in range(width):
        mark = min(k // dim, count)
        if k == size and end is not None and count:
            weights = guides if near is None else guides * near
            rows[k:, :k] = -_following(spatial, weights, _in_space(end), dim)
        elif 0 < k == mark * dim:
            rows[k : k + dim, :k] = -_following(spatial, guides[:mark], spatial[mark], dim)[:dim]
        if k == size and near is not None:
            basis, first = _about_the_near(rows, near, dim)
        level += (2 << bits) * (k == size + dim) + source.signed(3 << bits >> 2)
        scale = math.ldexp(((1 + level % (1 << bits) / (1 << bits)) ** 2 + 2) / 3, level >> bits)
        zeros = zeros * (k < size) + source.signed(k - first >> 4) if k - first > 2 else 0
        shares = _shares(source, sizes, k, dim, range(zeros, k - first), bits)
        rows[k, k] = 1.0
        rows[k] = scale * rows[k] + np.ldexp(shares, -bits) @ basis[first + zeros : k]
        if k >= size:
            basis[k] = rows[k]
            continue
        variance = variance * (k > mark * dim) + scale**-2
        guides[mark] = variance**-0.5
        for motion in range(min(k, dof) if zeros < dof or mark < dim else 0):
            _rotate(rows, motion, k, *rows[[motion, k], :size] @ motions[:, motion])
    return rows


def _shares(source: Bits, sizes: list[list[int]], k: int, dim: int, stated: range, bits: int) -> Floats:
    """`sizes` are those of the shares in this row and the last three, by which the next is expected."""
    if not 0 <= stated.start <= stated.stop:
        raise ValueError("a piece's root is malformed")
    own, same_axis, above = sizes[k % 4], sizes[(k - dim) % 4], sizes[(k - 1) % 4]
    usual, shares = 1 << bits >> 2, []
    for j in reversed(stated):
        if j < stated.stop - dim - 1:
            usual = (2 * (own[j + 1] + own[j + dim] + same_axis[j]) + 5 * above[j] + 4) >> 4
        shares.append(source.signed(usual))
        own[j] = min(abs(shares[-1]), 1 << 40)
        usual = (usual + 3 * own[j]) >> 2
    own[: stated.start] = [0] * stated.start
    return np.array(shares[::-1], dtype=np.float64)


def _in_space(points: Floats) -> Floats:
    return points @ np.eye(points.shape[-1], 3)


_TURNS = np.cross(np.eye(3)[:, None], np.eye(3))  # [i, j]: the axis i × the axis j.


def _motions(points: Floats, dim: int) -> Floats:
    """(n, dim, dof): how points in space move under a unit shift along, or turn about, each axis."""
    motions = np.empty((len(points), 3, 6))
    motions[:, :, :3], motions[:, :, 3:] = np.eye(3), np.einsum("ijk,nj->nki", _TURNS, points)
    return motions if dim == 3 else motions[:, :2, [0, 1, 5]]


def _following(points: Floats, guides: Floats, at: Floats, dim: int) -> Floats:
    """How a pose at that position follows the first points, in a rigid fit that favours the nearest."""
    reach_m2, points = np.square(points[0] - points[-1]).sum() / 16 + 1e-2, points[: len(guides)]
    weights = guides / (np.square(points - at).sum(axis=1) + reach_m2) ** 4
    weights /= weights.sum()
    centre = weights @ points
    arms, lever = points - centre, _motions((at - centre)[None], dim)[0]
    motions = _motions(arms, dim)
    weighed = (weights[:, None, None] * motions).reshape(-1, lever.shape[1])
    inertia = weighed[:, dim:].T @ motions.reshape(weighed.shape)[:, dim:]
    inertia += np.eye(len(inertia)) * (1e-9 * weights @ np.square(arms).sum(axis=1) + 1e-12)
    turn = regular.solve(inertia, weighed[:, dim:].T)
    return np.vstack([weighed[:, :dim].T + lever[:, dim:] @ turn, turn])


def _rotate(rows: Floats, keeper: int, other: int, kept: float, cleared: float) -> None:
    """Mixes two rows so that what was `cleared` in the second becomes zero."""
    if cleared:
        cos, sin = kept / math.hypot(kept, cleared), cleared / math.hypot(kept, cleared)
        a, b = rows[keeper], rows[other]
        rows[keeper], rows[other] = cos * a + sin * b, cos * b - sin * a


def _about_the_near(rows: Floats, near: Bools, dim: int) -> tuple[Floats, int]:
    """Rows that, from the one it names, say what the given ones do about the near landmarks' shape alone."""
    size, first, rows = len(near) * dim, 3 * (dim - 1), rows.copy()
    for column in np.flatnonzero(~near.repeat(dim))[: max(size - first, 0)].tolist():
        for k in range(first + 1, size):
            _rotate(rows, first, k, rows[first, column], rows[k, column])
            rows[k, column] = 0.0
        first += 1
    return rows, first
