"""A piece's square root of information on a tape, row by row, each told in terms of the rows before it.

The columns are the landmarks' coordinates and then the last pose's, all along the anchor's axes. Row k says

    scale · (x[k] − where a rigid motion of the landmarks before it would put it) + Σ share[j] · row[j]

The earlier rows are orthonormal under the piece's covariance, so rounding every share to one step costs the
same in every direction, however ill-conditioned the piece. Rows are rotated as they come, so that only the
first `dof` feel a rigid motion. A landmark far from the anchor then has no share in those, nor in the rows of
landmarks far behind it, and a row's leading zeros are not sent.
"""

import math
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.tape import (
    WRITING,
    code_often,
    code_signed,
    rounded,
    strict,
    strict_helper,
    strict_inlined,
)
from driftmap.model.arrays import Bools, Floats, Ints

_DEAD_ZONE = 0.7  # In steps. Leading shares below this count as zero.
_PASSES = 4  # The rounded rows are orthonormal only to a step, so each pass gains that factor.
_ROOM = 8  # Spare rows for small things.


class Work(NamedTuple):
    """Room for one root. The writer also fills in `truth`, which is lower triangular, and its inverse."""

    rows: Floats
    spare: Floats
    guides: Floats  # The weight of each landmark in a rigid fit.
    sizes: Ints  # Of the shares in this row and the last three.
    truth: Floats
    inverse: Floats


def work_for(width: int, truth: Floats | None = None) -> Work:
    shape, truth = (width + _ROOM, width + _ROOM), np.empty((0, 0)) if truth is None else truth
    sizes = np.zeros((4, width + _ROOM), dtype=np.int64)
    return Work(np.zeros(shape), np.zeros(shape), np.zeros((2, width)), sizes, truth, np.linalg.inv(truth))


@strict
def code_root(
    tape: Ints, work: Work, points: Floats, end: Floats, near: Bools, split: bool, bits: int
) -> None:
    """Leaves the root in `work.rows`. `end` is the last pose's position, or empty if it has no rows.

    If `split`, the last pose's rows touch only the `near` landmarks, and feel no rigid motion.
    """
    count, dim = points.shape
    rows, dof, size = work.rows, 3 * (dim - 1), count * dim
    width = size + (dof if len(end) else 0)
    for k in range(width):
        work.sizes[0, k] = work.sizes[1, k] = work.sizes[2, k] = work.sizes[3, k] = 0
        for j in range(width):
            rows[k, j] = 0.0
    level, band, variance, basis, first = 7 << bits, 0, 0.0, rows, 0
    for k in range(width):
        mark = min(k // dim, count)
        if k == mark * dim:
            at, guides = (points[mark], near[:0]) if k < size else (end, near if split else near[:0])
            _predict(work, points, at, guides, mark, dim if k < size else dof)
        if k == size and split:
            basis, first = work.spare, _marginalise(work, near, dim)
        level, scale = _code_scale(tape, work, k, level + (2 << bits) * (k == size + dim), bits)
        band = _code_row(tape, work, basis[first:k], k, dim, scale, band * (k < size), bits)
        if k >= size:
            for j in range(width):
                basis[k, j] = rows[k, j]
            continue
        variance = variance * (k > mark * dim) + 1 / (scale * scale)
        work.guides[0, mark] = 1 / math.sqrt(variance)
        if band < dof or mark < dim:
            _gather_rigid(work, points, k)


@strict_inlined
def _code_scale(tape: Ints, work: Work, k: int, before: int, bits: int) -> tuple[int, float]:
    """A diagonal entry, as a level: nearly its logarithm, in 2^bits steps to the octave."""
    wanted = 0.0
    if tape[WRITING]:
        fraction, octave = math.frexp(abs(work.truth[k, k]))
        wanted = (octave - 2 + math.sqrt(6 * fraction - 2)) * (1 << bits)
    level = before + code_signed(tape, rounded(wanted - before), 3 << bits >> 2)
    part = 1 + (level & ((1 << bits) - 1)) / (1 << bits)
    return level, math.ldexp((part * part + 2) / 3, level >> bits)


@strict_inlined
def _code_row(
    tape: Ints, work: Work, basis: Floats, k: int, dim: int, scale: float, skipped: int, bits: int
) -> int:
    """Turns the prediction in row k into the row. Returns how many of the basis it has no share in."""
    row, shares, step, count = work.rows[k], work.spare[-1], 1 / (1 << bits), len(basis)
    row[k] = 1.0
    for j in range(k + 1):
        row[j] *= scale
    zeros = 0
    if tape[WRITING]:
        _find_shares(work, basis, k, scale)
        while zeros < count and abs(shares[zeros]) < step * _DEAD_ZONE:
            zeros += 1
    zeros = skipped + code_signed(tape, zeros - skipped, count >> 4) if count > 2 else 0
    if not 0 <= zeros <= count:
        raise ValueError("a piece's root is malformed")
    sizes, same_axis, above = work.sizes[k % 4], work.sizes[(k - dim) % 4], work.sizes[(k - 1) % 4]
    usual = 1 << bits >> 2
    for j in range(count - 1, zeros - 1, -1):
        if j < count - dim - 1:
            usual = (2 * (sizes[j + 1] + sizes[j + dim] + same_axis[j]) + 5 * above[j] + 4) >> 4
        share = code_often(tape, rounded(shares[j] / step), usual)
        sizes[j] = min(abs(share), 1 << 40)
        usual = (usual + 3 * sizes[j]) >> 2
        if share:
            weight, other = share * step, basis[j]
            for i in range(k):
                row[i] += weight * other[i]
    for j in range(zeros):
        sizes[j] = 0
    return zeros


@strict_helper
def _find_shares(work: Work, basis: Floats, k: int, scale: float) -> None:
    shares, gap, white, back = work.spare[-1], work.spare[-2], work.spare[-3], work.spare[-4]
    for j in range(k):
        shares[j], gap[j] = 0.0, work.truth[k, j] * scale / work.truth[k, k] - work.rows[k, j]
    for _ in range(_PASSES):
        for j in range(k):
            white[j] = 0.0
            for i in range(j, k):
                white[j] += gap[i] * work.inverse[i, j]
        for i in range(k):
            back[i] = 0.0
            for j in range(i + 1):
                back[i] += work.inverse[i, j] * white[j]
        for j in range(len(basis)):
            share = 0.0
            for i in range(k):
                share += basis[j, i] * back[i]
            shares[j] += share
            for i in range(k):
                gap[i] -= share * basis[j, i]


@strict_inlined
def _arm(point: Floats, centre: Floats) -> tuple[float, float, float]:
    return point[0] - centre[0], point[1] - centre[1], point[2] - centre[2] if len(point) == 3 else 0.0


@strict_inlined
def _cross(a: tuple[float, float, float], b: tuple[float, float, float]) -> tuple[float, float, float]:
    return a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]


@strict_helper
def _predict(work: Work, points: Floats, at: Floats, near: Bools, count: int, height: int) -> None:
    """Puts minus the rigid motion of `at` that fits the first `count` landmarks in the next `height` rows."""
    dim, weights, centre, total = len(at), work.guides[1], work.spare[-1], 0.0
    if not count:
        return
    x, y, z = _arm(points[0], points[-1])
    reach_m2 = (x * x + y * y + z * z) / 16 + 1e-2  # Nearer landmarks are equally good guides.
    centre[0] = centre[1] = centre[2] = 0.0
    for i in range(count):
        x, y, z = _arm(points[i], at)
        apart = x * x + y * y + z * z + reach_m2
        weight = work.guides[0, i] / (apart * apart * apart * apart)
        weights[i] = weight if not len(near) or near[i] else 0.0
        total += weights[i]
    xx = yy = zz = xy = xz = yz = 0.0
    for i in range(count):
        weights[i] /= total
        for axis in range(dim):
            centre[axis] += weights[i] * points[i, axis]
    for i in range(count):
        (x, y, z), w = _arm(points[i], centre), weights[i]
        xx, yy, zz = xx + w * x * x, yy + w * y * y, zz + w * z * z
        xy, xz, yz = xy + w * x * y, xz + w * x * z, yz + w * y * z
    floor = 1e-9 * (xx + yy + zz) + 1e-12
    inertia = (yy + zz + floor, -xy, -xz), (-xy, xx + zz + floor, -yz), (-xz, -yz, xx + yy + floor)
    a, b, c = _cross(inertia[1], inertia[2]), _cross(inertia[2], inertia[0]), _cross(inertia[0], inertia[1])
    volume, lever = inertia[0][0] * a[0] - xy * a[1] - xz * a[2], _arm(at, centre)
    for r in range(height):
        axis = r if r < dim else r - height + 3
        unit = 1.0 * (axis == 0), 1.0 * (axis == 1), 1.0 * (axis == 2)
        x, y, z = _cross(lever, unit) if r < dim else unit
        turn = x * a[0] + y * a[1] + z * a[2], x * b[0] + y * b[1] + z * b[2], x * c[0] + y * c[1] + z * c[2]
        for i in range(count):
            moves = _cross(turn, _arm(points[i], centre))
            for j in range(dim):
                work.rows[count * dim + r, i * dim + j] = -weights[i] * ((r == j) + moves[j] / volume)


@strict_inlined
def _rotate(keeper: Floats, other: Floats, kept: float, cleared: float, width: int) -> None:
    """Mix two rows so that what was `cleared` in the second becomes zero."""
    length = math.sqrt(kept * kept + cleared * cleared)
    if cleared and length:
        cos, sin = kept / length, cleared / length
        for j in range(width):
            keeper[j], other[j] = cos * keeper[j] + sin * other[j], cos * other[j] - sin * keeper[j]


@strict_inlined
def _feel(row: Floats, points: Floats, motion: int, count: int) -> float:
    """A row's response to a unit shift along, or turn about, one axis."""
    dim, total = points.shape[1], 0.0
    a, b = (0, 1) if dim == 2 else ((motion + 1) % 3, (motion + 2) % 3)
    for i in range(count):
        at = i * dim
        total += row[at + motion] if motion < dim else row[at + b] * points[i, a] - row[at + a] * points[i, b]
    return total


@strict_inlined
def _gather_rigid(work: Work, points: Floats, k: int) -> None:
    """Rotate whatever row k feels of a rigid motion into the first rows."""
    dim, rows = points.shape[1], work.rows
    for motion in range(min(k, 3 * (dim - 1))):
        kept = _feel(rows[motion], points, motion, k // dim + 1)
        cleared = _feel(rows[k], points, motion, k // dim + 1)
        _rotate(rows[motion], rows[k], kept, cleared, k + 1)


@strict_helper
def _marginalise(work: Work, near: Bools, dim: int) -> int:
    """Leaves what the rows say of the near landmarks' shape in `spare`, from the row that it returns."""
    size, first, spare = len(near) * dim, 3 * (dim - 1), work.spare
    for k in range(first, size):
        for j in range(size + first):
            spare[k, j] = work.rows[k, j]
    for column in range(size):
        if not near[column // dim] and first < size:
            for k in range(first + 1, size):
                _rotate(spare[first], spare[k], spare[first, column], spare[k, column], size)
                spare[k, column] = 0.0
            first += 1
    return first
