"""A piece of path: a Gaussian over its last pose and its landmarks, as seen from its first pose."""

import math
from enum import IntEnum

import numpy as np

from driftmap.engines.clustered.contract import Cover
from driftmap.engines.clustered.wire.rounding import pose_from_flat
from driftmap.gaussian.factor import Claim, Factor, Kind
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.messages import Record
from driftmap.upgrade.release_0_2.codes import Bits
from driftmap.upgrade.release_0_2.roots import read_root

TICKS_PER_S = 16
_USUAL_BITS = 8
_POINT_BITS, _TURN_BITS = 3, 7  # Of a metre and of a radian, on top of a piece's own.


class _Form(IntEnum):
    SPLIT = 0  # The landmarks hold the last pose by themselves, so it is a conditional.
    WHOLE = 1
    POSE = 2  # It has no steps.


def read_piece(group: Group, record: Record) -> tuple[Cover, list[Claim]]:
    source, dim, poses = Bits(record.body), group.dim, record.last - record.first + 1
    form, (ranges, rejections, count) = _Form(min(source.count(0), 2)), map(source.count, (2, 0, 2))
    opens, trusted, _checksum = map(source.plain, (1, 1, 16))
    taken_s = source.signed(1 << 34) / TICKS_PER_S
    bounds, rejected, used = _seqs(source, ranges, rejections, poses)
    redundancy = dim * (max(used - poses - count, 0) + source.signed(0))
    likely = int(4 * math.sqrt(abs(redundancy)))
    misfit = ((likely + source.signed(3 if likely else 0)) / 4) ** 2
    bits = _USUAL_BITS + source.signed(0)
    root_bits, landmarks = bits - 1 + source.signed(0), _landmarks(source, count)
    near = np.array([source.plain(1) for _ in landmarks], dtype=bool) if form is _Form.SPLIT else None
    flat_end = np.zeros(group.dof) if form is _Form.POSE else _end(source, group, bool(count), bits)
    points = _points(source, flat_end[:dim], count, bits)
    root = read_root(source, points, None if form is _Form.POSE else flat_end[:dim], near, root_bits)
    target, end, size = _target(source, len(root), bits), pose_from_flat(group, flat_end), points.size

    anchor, last = (record.owner, record.first - 1 + opens), (record.owner, record.last)
    rotation, no_poses, conditionals = group.rotation(end), np.empty((0, group.size)), []
    if form is _Form.WHOLE:
        axes = np.eye(group.dof)
        for at in range(0, group.dof - 1, dim):
            axes[at : at + dim, at : at + dim] = rotation
        root = np.hstack([root[:, size:] @ axes, root[:, :size]])
        factor = Factor(anchor, (last,), end[None], landmarks, points, root, target)
    else:
        factor = Factor(anchor, (), no_poses, landmarks, points, root[:size, :size].copy(), target[:size])
    if near is not None:
        hold = (root[size:, :size].reshape(group.dof, count, dim)[:, near] @ rotation).reshape(group.dof, -1)
        seen = tuple(np.array(landmarks)[near].tolist()), group.to_local(end, points[near])
        conditional = Factor(last, (), no_poses, *seen, hold, target[size:])
        conditionals.append(Claim((), Kind.CONDITIONAL, conditional))
    cover = Cover(np.array(bounds, np.int64).reshape(-1, 2), np.array(rejected, np.int64), taken_s)
    piece = Claim((), Kind.PIECE, factor, misfit=misfit, redundancy=redundancy, trusted=bool(trusted))
    return cover, [piece, *conditionals]


def _seqs(source: Bits, ranges: int, rejections: int, poses: int) -> tuple[list[int], list[int], int]:
    """The ranges' bounds, the rejected seqs, and how many are in use."""
    bounds: list[int] = []
    total, usual = 0, min(poses, 1 << 12) * 7 // max(2 * ranges, 1)
    for _ in range(ranges):
        first = bounds[-1] + 2 + source.count(0) if bounds else source.any_size()
        length = source.count((usual >> 1).bit_length())
        bounds += first, first + length
        total, usual = total + length + 1, (3 * usual + length) >> 2
    rejected, low_bits = bounds[:1] or [0], (total // (rejections + 1) >> 1).bit_length()
    for _ in range(rejections):
        rejected.append(rejected[-1] + source.count(low_bits))
    return bounds, rejected[1:], total - rejections


def _landmarks(source: Bits, count: int) -> tuple[int, ...]:
    ids, usual = [source.any_size()] if count else [], 1
    for _ in range(count - 1):
        ids.append(ids[-1] + (gap := source.signed(usual)))
        usual = usual + abs(gap) + 1 >> 1
    if not all(0 <= landmark < 2**63 for landmark in ids):
        raise ValueError("a piece's ids have overflowed")
    return tuple(ids)


def _end(source: Bits, group: Group, has_landmarks: bool, bits: int) -> Floats:
    per_m, per_rad = 1 << bits + _POINT_BITS, 1 << bits + _TURN_BITS
    units = [per_m] * group.dim + [per_rad] * (group.dof - group.dim)
    usual = [8 * per_m] + [per_m] * (group.dim - 1) + [per_rad // 8] * (group.dof - group.dim)
    return np.array([source.signed(size if has_landmarks else size // 4) for size in usual]) / units


def _points(source: Bits, end: Floats, count: int, bits: int) -> Floats:
    """Landmarks come in the order of the path, so each is stated from a guess by those before."""
    points, per_m = np.empty((count, len(end))), 1 << bits + _POINT_BITS
    for axis, length in enumerate(end.tolist()):
        usual, stride, likely = per_m * (1 if axis else 4), length * 2 / (count + 0.5), -length * 0.3
        for i in range(count):
            gap = source.signed(usual)
            points[i, axis] = value = (int(min(max(likely * per_m, -(2.0**60)), 2.0**60)) + gap) / per_m
            likely, usual = (likely + value) / 2 + stride, (2 * usual + abs(gap)) // 3
    return points


def _target(source: Bits, rows: int, bits: int) -> Floats:
    bits += 2 if bits > _USUAL_BITS else -1
    if not rows or (size := bits - 3 + source.signed(1)) <= 0:
        return np.zeros(rows)
    return np.array([source.signed(1 << size - 1) for _ in range(rows)]) / (1 << bits)
