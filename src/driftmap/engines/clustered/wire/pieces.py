"""A piece of path as bytes: a Gaussian over its last pose and its landmarks, as seen from its first pose.

The root is rounded coarsely, and the target is then chosen so that the gradient is exact at the shape that
the owner expects. Rounding so costs only in proportion to how far the map strays from that shape.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.contents import Content, name_of, write_time
from driftmap.engines.clustered.wire.integers import Reader, Writer, _unpack
from driftmap.geometry import Group
from driftmap.graph.factor import Claim, Factor, Kind
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.messages import Record

# The grid of a stated shape, at no bits. A piece is linearised on the grid, which a floppy map can feel.
_POINT_STEP_M, _TURN_STEP = 2.0**-3, 2.0**-7
_TARGET_EXTRA_BITS = 5  # The target's rounding always counts; the root's only as the map strays.
_MISFIT_STEP = 0.25


class _Form(IntEnum):
    WHOLE = 0
    # The landmarks hold the last pose by themselves, so it gets a factor of its own. The two ends are then
    # not neighbours in the graph, and a path of any length causes no fill.
    SPLIT = 1
    POSE = 2  # A single pose.
    STEP = 3  # A single odometry step, as measured.


@dataclass(frozen=True)
class Label:
    """What a piece says besides its Gaussian."""

    opens: bool
    covered: Ints
    rejected: Ints
    taken_s: float
    checksum: int


def is_bare_step(chain: Chain) -> bool:
    """Whether the chain is one measurement, which needs no linearising."""
    return len(chain.steps) == 1 and not len(chain.sightings)


def on_grid(group: Group, shape: Shape, bits: int) -> Shape:
    """The nearest shape that a record can state."""
    return _write_shape(Writer(), group, shape, bits)


def encode_step(label: Label, chain: Chain) -> bytes:
    out = _labelled(label, _Form.STEP)
    gaussians.write_exact(out, gaussians.flat_pose(chain.group, chain.steps.values[0]), chain.steps.roots[0])
    return out.to_bytes()


def encode(label: Label, chain: Chain, shape: Shape, triangle: Floats, expected: Floats, bits: int) -> bytes:
    """`triangle` is the cost about `shape`, and `expected` the coordinates at which it must be exact."""
    group, (landmarks, _) = chain.group, chain.landmarks()
    skipped = 0 if len(chain.steps) else group.dof
    root, residual = triangle[skipped:-1, skipped:-1], triangle[skipped:-1, -1]
    expected, body = expected[skipped:], Writer()
    rounded = None if skipped else _write_split(body, group, shape, root, bits)
    form = _Form.POSE if skipped else _Form.WHOLE if rounded is None else _Form.SPLIT
    if rounded is None:
        body = Writer()
        rounded = gaussians.write_root(body, root, bits)
    gradient = root.T @ (root @ expected + residual)
    body.rounded(
        rounded @ expected - np.linalg.solve(rounded.T, gradient), 2.0 ** -(bits + _TARGET_EXTRA_BITS)
    )

    out = _labelled(label, form)
    out.put(bool(chain.sightings.trusted.all()), group.dim * (len(chain.sightings) - len(landmarks)))
    out.rounded(triangle[-1:, -1] ** 2, _MISFIT_STEP)
    out.ids(landmarks)
    out.put(bits)
    _write_shape(out, group, shape, bits)
    out.extend(body)
    return out.to_bytes()


class Pieces(NamedTuple):
    """Many pieces as flat arrays. Piece i has the rows `x_starts[i]` to `x_starts[i + 1]` of `x`."""

    owners: Ints
    firsts: Ints
    lasts: Ints
    anchors: Ints
    forms: Ints  # A bare step comes out as WHOLE.
    redundancies: Ints
    checksums: Ints
    trusted: Bools
    misfits: Floats
    taken_s: Floats
    covered_starts: Ints
    covered: Ints
    rejected_starts: Ints
    rejected: Ints
    ends: Floats
    landmark_starts: Ints
    landmarks: Ints
    points: Floats
    root_starts: Ints
    roots: Floats  # Square, row by row. A WHOLE piece's last pose has the first columns.
    target_starts: Ints
    targets: Floats
    # The second factor of a SPLIT piece, by landmark.
    near: Bools
    end_points: Floats
    holds: Floats
    hold_targets: Floats


def decode_many(group: Group, records: Sequence[Record]) -> Pieces:
    spans = np.array([(r.owner, r.first, r.last, len(r.body)) for r in records], dtype=np.int64)
    owners, firsts, lasts, sizes = spans.reshape(-1, 4).T.copy()
    data = np.frombuffer(b"".join([record.body for record in records]), dtype=np.uint8)
    heads, starts, covered, rejected, flat_ends, landmarks, points, roots, targets, near, holds, pulls = (
        _read_all(data, sizes, group.dim, group.dof)
    )
    forms, opens, checksums, ticks, trusted, redundancies, misfits = heads
    ends = gaussians.pose_from_flat(group, flat_ends)
    end_points = group.to_local(np.repeat(ends, np.diff(starts[2]), axis=0), points)
    return Pieces(
        *(owners, firsts, lasts, firsts - 1 + opens, forms, redundancies, checksums, trusted > 0),
        *(misfits * _MISFIT_STEP, ticks / 16, starts[0], covered.reshape(-1, 2), starts[1], rejected, ends),
        *(starts[2], landmarks, points, starts[3], roots, starts[4], targets),
        *(near, end_points, holds, pulls),
    )


@njit(cache=True, nogil=True)
def _read_all(data: NDArray[np.uint8], sizes: Ints, dim: int, dof: int) -> tuple[NDArray[Any], ...]:
    count, rows, at = len(sizes), [], 0
    heads, starts = np.zeros((7, count), np.int64), np.zeros((5, count + 1), np.int64)
    for i in range(count):
        v = _unpack(data[at : at + sizes[i]])
        rows.append(v)
        at += sizes[i]
        k = 5 + v[4]
        j = k + 1 + v[k]
        marks = 0 if v[0] == 3 else v[j + 3]
        width = marks * dim + (dof if v[0] == 0 or v[0] == 3 else 0)
        for row, size in enumerate((v[4] // 2, v[k], marks, width * width, width)):
            starts[row, i + 1] = starts[row, i] + size
    covered, rejected = np.zeros(2 * starts[0, -1], np.int64), np.zeros(starts[1, -1], np.int64)
    total = starts[2, -1]
    ends, landmarks, points = np.zeros((count, dof)), np.zeros(total, np.int64), np.zeros((total, dim))
    roots, targets, near = np.zeros(starts[3, -1]), np.zeros(starts[4, -1]), np.zeros(total, np.bool_)
    holds, pulls = np.zeros((total, dof, dim)), np.zeros((count, dof))
    for i in range(count):
        v, first, stop = rows[i], starts[2, i], starts[2, i + 1]
        for j in range(4):
            heads[j, i] = v[j]
        at = _read_ids(v, _read_ids(v, 4, covered[2 * starts[0, i] :]), rejected[starts[1, i] :])
        width = starts[4, i + 1] - starts[4, i]
        root = roots[starts[3, i] : starts[3, i + 1]]
        if v[0] == 3:
            heads[0, i], at = 0, _read_root(v, at, root, width)
            for j in range(dof):
                most = 0.0
                for k in range(dof):
                    most = max(most, abs(root[k * dof + j]))
                step = 2.0 ** (-15 - np.floor(np.log2(most)))
                ends[i, j] = v[at + j] * min(max(step, 2.0**-32), 2.0**-18)
            continue
        heads[4, i], heads[5, i], heads[6, i] = v[at] * (stop > first), v[at + 1], v[at + 2]
        at = _read_ids(v, at + 3, landmarks[first:])
        fine, at = 2.0 ** -float(v[at]), at + 1
        for j in range(dof):
            ends[i, j], at = v[at] * fine * (_POINT_STEP_M if j < dim else _TURN_STEP), at + 1
        for k in range(first, stop):
            for j in range(dim):
                points[k, j], at = v[at] * fine * _POINT_STEP_M, at + 1
        if v[0] == 1:
            columns = 0
            for k in range(first, stop):
                near[k], columns, at = v[at] > 0, columns + dim * v[at], at + 1
            exponent = 0.0
            for k in range(first, stop):
                for j in range(dim if near[k] else 0):
                    exponent += v[at]
                    for r in range(dof):
                        holds[k, r, j] = v[at + columns * (r + 1)] * 2.0**exponent
                    at += 1
            at += dof * columns
        at, fine = _read_root(v, at, root, width), fine * 2.0**-_TARGET_EXTRA_BITS
        for j in range(dof if v[0] == 1 else 0):
            pulls[i, j], at = v[at] * fine, at + 1
        for j in range(width):
            targets[starts[4, i] + j] = v[at + j] * fine
    return heads, starts, covered, rejected, ends, landmarks, points, roots, targets, near, holds, pulls


@njit(cache=True, nogil=True)
def _read_ids(values: Ints, at: int, out: Ints) -> int:
    total = 0
    for j in range(values[at]):
        total += values[at + 1 + j]
        out[j] = total
    return at + 1 + values[at]


@njit(cache=True, nogil=True)
def _read_root(values: Ints, at: int, out: Floats, width: int) -> int:
    step = 1.0
    for j in range(width):
        step *= 2.0 ** float(values[at + j])
        place = at + width + j
        for gap in range(j + 1):
            out[(j - gap) * width + j] = values[place] * step
            place += width - gap - 1
    return at + width + width * (width + 1) // 2


def content(group: Group, batch: Pieces, i: int, record: Record) -> Content:
    """One piece of a batch, which it doesn't keep alive."""

    def own(column: NDArray[Any], starts: Ints = batch.landmark_starts) -> NDArray[Any]:
        return column[starts[i] : starts[i + 1]].copy()

    anchor, end, form = (record.owner, int(batch.anchors[i])), (record.owner, record.last), batch.forms[i]
    ids, target = own(batch.landmarks), own(batch.targets, batch.target_starts)
    root, no_poses = own(batch.roots, batch.root_starts), np.empty((0, group.size))
    poses, values = ((end,), batch.ends[i : i + 1].copy()) if form == _Form.WHOLE else ((), no_poses)
    root = root.reshape(len(target), len(target))
    factors = [Factor(anchor, poses, values, tuple(ids.tolist()), own(batch.points), root, target)]
    if form == _Form.SPLIT:
        near = own(batch.near)
        hold = own(batch.holds)[near].transpose(1, 0, 2).reshape(group.dof, -1)
        seen = tuple(ids[near].tolist()), own(batch.end_points)[near]
        factors.append(Factor(end, (), no_poses, *seen, hold, batch.hold_targets[i].copy()))
    noise = float(batch.misfits[i]), int(batch.redundancies[i])
    claim = Claim(name_of(record), Kind.PATH, tuple(factors), *noise, bool(batch.trusted[i]))
    seqs = own(batch.covered, batch.covered_starts), own(batch.rejected, batch.rejected_starts)
    return Content(claim, *seqs, float(batch.taken_s[i]), int(batch.checksums[i]))


def decode(group: Group, record: Record) -> Content:
    return content(group, decode_many(group, [record]), 0, record)


def stated_shape(group: Group, record: Record) -> Shape | None:
    """The shape about which a piece was linearised; None for a bare step."""
    source = Reader(record.body)
    if source.get(4)[0] == _Form.STEP:
        return None
    source.ids(), source.ids(), source.get(3)
    return _read_shape(source, group, len(source.ids()), source.one())


def _labelled(label: Label, form: _Form) -> Writer:
    out = Writer()
    out.put(form, label.opens, label.checksum)
    write_time(out, label.taken_s)
    out.ids(label.covered)
    out.ids(label.rejected)
    return out


@cache
def _grid(group: Group, bits: int) -> Floats:
    """The steps of a pose. The first is also that of a point."""
    return np.repeat([_POINT_STEP_M, _TURN_STEP], [group.dim, group.dof - group.dim]) * 2.0**-bits


def _write_shape(out: Writer, group: Group, shape: Shape, bits: int) -> Shape:
    steps = _grid(group, bits)
    flat = out.rounded(gaussians.flat_pose(group, shape.end), steps)
    return Shape(gaussians.pose_from_flat(group, flat), out.rounded(shape.points, steps[0]))


def _read_shape(source: Reader, group: Group, count: int, bits: int) -> Shape:
    steps = _grid(group, bits)
    end = gaussians.pose_from_flat(group, source.rounded((group.dof,), steps))
    return Shape(end, source.rounded((count, group.dim), steps[0]))


def _write_split(out: Writer, group: Group, shape: Shape, root: Floats, bits: int) -> Floats | None:
    """Write the last pose's rows in its own frame, and return the whole root, if that loses nothing."""
    dof, dim, count = group.dof, group.dim, len(shape.points)
    if count < dim:
        return None
    turn, inverse = group.rotation(shape.end), np.linalg.inv(root)
    # The landmarks as seen from the last pose, as functions of the piece's coordinates.
    generators = group.generators(group.to_local(shape.end, shape.points)).reshape(-1, dof)
    seen = np.hstack([-generators, np.kron(np.eye(count), turn.T)])
    hold = (root[:dof, dof:].reshape(dof, count, dim) @ turn).reshape(dof, -1)
    sigmas = np.linalg.norm(seen @ inverse, axis=1)
    near: Bools = (np.abs(hold) * sigmas).reshape(dof, count, dim).max(axis=(0, 2)) > 2.0**-bits
    columns = np.repeat(near, dim)
    out.array(near)
    steps = gaussians.write_steps(out, 2.0**-bits / sigmas[columns])
    top = out.rounded(hold[:, columns], steps) @ seen[columns]
    if near.sum() < dim or np.abs((top - root[:dof]) @ inverse).max() > 4 * 2.0**-bits:
        return None
    rest = gaussians.write_root(out, root[dof:, dof:], bits)
    return np.vstack([top, np.hstack([np.zeros((len(rest), dof)), rest])])
