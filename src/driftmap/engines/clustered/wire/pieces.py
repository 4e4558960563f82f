"""A piece of path as bytes: a Gaussian over its last pose and its landmarks, as seen from its first pose.

The root is rounded coarsely, and the target is then chosen so that the gradient is exact at the shape that
the owner expects. Rounding so costs only in proportion to how far the map strays from that shape.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.wire import gaussians, piece_format, roots, tape
from driftmap.engines.clustered.wire.contents import TICKS_PER_S, Content, name_of
from driftmap.engines.clustered.wire.piece_format import POINT_STEP_M, POSE, SPLIT, TURN_STEP, WHOLE, Fields
from driftmap.geometry import Group
from driftmap.graph.factor import Claim, Factor, Kind
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.messages import Record

_SPAN = attrgetter("owner"), attrgetter("first"), attrgetter("last")
_EXACT_BITS = 14  # For a bare step, which is sent once and never linearised again.
_MAX_SIGMA_ERROR = 0.03  # In any direction. Answers carry a margin of 0.05.


@dataclass(frozen=True)
class Label:
    """What a piece says besides its Gaussian."""

    opens: bool
    covered: Ints
    rejected: Ints
    taken_s: float
    checksum: int


class Pieces(NamedTuple):
    """Many pieces as flat arrays. Piece i has the rows `x_starts[i]` to `x_starts[i + 1]` of `x`."""

    owners: Ints
    firsts: Ints
    lasts: Ints
    anchors: Ints
    forms: Ints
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


def is_bare_step(chain: Chain) -> bool:
    """Whether the chain is one measurement, which needs no linearising."""
    return len(chain.steps) == 1 and not len(chain.sightings)


def on_grid(group: Group, shape: Shape, bits: int) -> Shape:
    """The nearest shape that a record can state."""
    steps = _grid(group, bits)
    end = np.rint(gaussians.flat_pose(group, shape.end) / steps) * steps
    return Shape(gaussians.pose_from_flat(group, end), np.rint(shape.points / steps[0]) * steps[0])


def encode_step(label: Label, chain: Chain) -> bytes:
    group, root = chain.group, chain.steps.roots[0]
    # The floor is for loose sigmas, whose rounding adds up along a path to more than the 1 cm.
    finest = np.log2((np.abs(root).max(axis=0) * _grid(group, 0)).max())
    bits = int(np.clip(np.ceil(finest) + _EXACT_BITS, _EXACT_BITS + 1, piece_format.MOST_BITS))
    shape = on_grid(group, Shape(chain.steps.values[0], np.empty((0, group.dim))), bits)
    triangle = np.pad(root, (0, 1))
    return _Draft(label, chain, shape, triangle, bits).body(np.zeros(group.dof), _EXACT_BITS)


def encode(label: Label, chain: Chain, shape: Shape, triangle: Floats, expected: Floats, bits: int) -> bytes:
    """`triangle` is the cost about `shape`, and `expected` the coordinates at which it must be exact."""
    return _Draft(label, chain, shape, triangle, bits).body(expected, bits - 1)


class _Draft:
    """A piece in the coordinates of `roots`: the landmarks, then the last pose along the anchor's axes."""

    def __init__(self, label: Label, chain: Chain, shape: Shape, triangle: Floats, bits: int) -> None:
        group, landmarks, seen = chain.group, chain.landmarks()[0], chain.sightings
        self._group, self._shape, self._bits, (first, last) = group, shape, bits, chain.span
        self._poses, size, dof = last - first + 1, shape.points.size, group.dof
        skipped = 0 if len(chain.steps) else dof
        self._turn = np.zeros((size + dof, size + dof - skipped))  # From these coordinates to the triangle's.
        self._turn[dof:, :size] = np.eye(size)
        if not skipped:
            self._turn[:dof, size:] = _end_axes(group, shape.end).T
        self._root, self._residual = triangle[skipped:-1, :-1] @ self._turn, triangle[skipped:-1, -1]
        lower = np.flip(np.linalg.qr(self._root[:, ::-1], mode="r")) if self._root.size else self._root
        self._work = roots.work_for(size + dof, np.ascontiguousarray(lower))
        near = np.zeros(len(landmarks), dtype=np.bool_)
        self._fields = Fields(
            label.covered.ravel().copy(), label.rejected.copy(), landmarks.copy(), near, shape.points.copy()
        )
        form = POSE if skipped else WHOLE
        sizes = form, len(label.covered), len(label.rejected), len(landmarks)
        marks = (
            label.opens,
            len(seen) and seen.trusted.all(),
            label.checksum,
            int(label.taken_s * TICKS_PER_S),
        )
        noise = group.dim * (len(seen) - len(landmarks)), round(min(4 * abs(triangle[-1, -1]), 2.0**60))
        self._head = np.array([*sizes, *marks, *noise, bits, 0], dtype=np.int64)

    def body(self, expected: Floats, root_bits: int) -> bytes:
        out, rounded = self._rounded(root_bits)
        at = expected @ self._turn
        gradient = self._root.T @ (self._root @ at + self._residual)
        piece_format.code_target(out, rounded @ at - np.linalg.solve(rounded.T, gradient), self._bits)
        return tape.to_bytes(out)

    def _rounded(self, bits: int) -> tuple[Ints, Floats]:
        """The coarsest root that is close enough, in the cheaper form if that loses next to nothing."""
        whole = self._head[piece_format.FORM]
        if whole == WHOLE and self._choose_near(bits):
            for finer in range(bits, bits + 2):
                out, rounded, error = self._attempt(SPLIT, finer)
                if error < min(_MAX_SIGMA_ERROR, 4 * 2.0**-bits):
                    return out, rounded
        for finer in range(bits, piece_format.MOST_BITS + 1):
            out, rounded, error = self._attempt(whole, finer)
            if error < _MAX_SIGMA_ERROR:
                break
        return out, rounded

    def _choose_near(self, bits: int) -> bool:
        """Marks the landmarks that bear on the last pose, and says whether they are enough to hold it."""
        group, points, work = self._group, self._shape.points, self._work
        if len(points) < group.dim:
            return False
        seen = np.hstack([np.eye(points.size), -self._carried()])
        sigmas = np.linalg.norm(seen @ work.inverse, axis=1)
        bearing = np.abs(work.truth[points.size :, : points.size]) * sigmas
        self._fields.near[:] = bearing.reshape(group.dof, -1, group.dim).max(axis=(0, 2)) > 2.0**-bits
        return bool(self._fields.near.sum() >= group.dim)

    def _carried(self) -> Floats:
        """How the landmarks would move if the last pose carried them."""
        group, shape = self._group, self._shape
        return group.generators(shape.points - shape.end[: group.dim]).reshape(-1, group.dof)

    def _attempt(self, form: int, bits: int) -> tuple[Ints, Floats, float]:
        """The tape up to the target, the root that a reader gets, and its worst error in sigma."""
        head, fields, size, width = self._head, self._fields, self._shape.points.size, len(self._root)
        head[piece_format.FORM], head[piece_format.ROOT_BITS] = form, bits
        out = tape.blank(
            40 + len(fields.covered) + len(fields.rejected) + (width + 10) * width // 2 + 2 * width
        )
        piece_format.code_sizes(out, head)
        end = gaussians.flat_pose(self._group, self._shape.end)
        piece_format.code_label(out, head, fields, self._poses, end)
        position = end[: self._group.dim * (form != POSE)]
        roots.code_root(out, self._work, fields.points, position, fields.near, bool(form == SPLIT), bits)
        rounded = self._work.rows[:width, :width].copy()
        if form == SPLIT:
            rounded[size:, size:] = -rounded[size:, :size] @ self._carried()
        white = rounded @ self._work.inverse
        if not np.isfinite(white).all():
            return out, rounded, np.inf
        return out, rounded, float(np.abs(np.linalg.eigvalsh(white.T @ white) - 1).max(initial=0.0) / 2)


def decode_many(group: Group, records: Sequence[Record]) -> Pieces:
    """Raises `ValueError` for a body that is not a piece."""
    count, dim, dof = len(records), group.dim, group.dof
    owners, firsts, lasts = (np.fromiter(map(field, records), np.int64, count) for field in _SPAN)
    source, bounds = tape.holding([record.body for record in records])
    heads, starts = np.zeros((count, piece_format.HEAD), np.int64), np.zeros((5, count + 1), np.int64)
    work = roots.work_for(piece_format.read_sizes(source, bounds, heads, starts, dim))
    ranges, rejections, marks, entries, rows = starts[:, -1].tolist()
    covered, rejected, landmarks = (np.zeros(size, np.int64) for size in (2 * ranges, rejections, marks))
    fields = Fields(covered, rejected, landmarks, np.zeros(marks, np.bool_), np.zeros((marks, dim)))
    shapes = (count, dof), entries, rows, (marks, dof, dim), (count, dof)
    read = piece_format.Gaussians(*map(np.zeros, shapes))
    piece_format.read_labels(source, bounds, lasts - firsts + 1, heads, starts, fields, read.flat_ends)
    piece_format.read_gaussians(source, bounds, heads, starts, fields, read, work)
    forms, _, _, _, opens, trusted, checksums, ticks, redundancies, misfits, _, _ = heads.T.copy()
    ends, end_points = gaussians.pose_from_flat(group, read.flat_ends), np.zeros((marks, dim))
    piece_format.turn_to_ends(forms, starts, group.rotation(ends), fields.points, end_points, read)
    labels = owners, firsts, lasts, firsts - 1 + opens, forms, redundancies, checksums, trusted > 0
    seqs = starts[0], fields.covered.reshape(-1, 2), starts[1], fields.rejected
    first = ends, starts[2], fields.landmarks, fields.points, starts[3], read.roots, starts[4], read.targets
    second = fields.near, end_points, read.holds, read.hold_targets
    return Pieces._make((*labels, (misfits / 4) ** 2, ticks / TICKS_PER_S, *seqs, *first, *second))


def content(group: Group, batch: Pieces, i: int, record: Record) -> Content:
    """One piece of a batch, which it doesn't keep alive."""

    def own(column: NDArray[Any], starts: Ints = batch.landmark_starts) -> NDArray[Any]:
        return column[starts[i] : starts[i + 1]].copy()

    anchor, end, form = (record.owner, int(batch.anchors[i])), (record.owner, record.last), batch.forms[i]
    ids, target = own(batch.landmarks), own(batch.targets, batch.target_starts)
    root, no_poses = own(batch.roots, batch.root_starts), np.empty((0, group.size))
    poses, values = ((end,), batch.ends[i : i + 1].copy()) if form == WHOLE else ((), no_poses)
    root = root.reshape(len(target), len(target))
    factors = [Factor(anchor, poses, values, tuple(ids.tolist()), own(batch.points), root, target)]
    if form == SPLIT:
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


def stated_shape(group: Group, record: Record) -> Shape:
    """The shape about which a piece was linearised."""
    batch = decode_many(group, [record])
    return Shape(batch.ends[0], batch.points)


@cache
def _grid(group: Group, bits: int) -> Floats:
    """The steps of a pose. The first is also that of a point."""
    return np.repeat([POINT_STEP_M, TURN_STEP], [group.dim, group.dof - group.dim]) * 2.0**-bits


def _end_axes(group: Group, end: Floats) -> Floats:
    """Turns a pose's tangent vector from its own axes to the anchor's."""
    axes = group.along_frame_axes(end)
    if group.dim == 3:
        axes[3:, 3:] = axes[:3, :3]
    return axes
