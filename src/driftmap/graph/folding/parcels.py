"""A knot as bytes. It never leaves the process that wrote it, so the format has no version.

A parcel is 8-byte words: the length of each section, then the sections. Hundreds are summed at a time, so
one kernel joins their like sections into flat arrays; the labels are read only to get the claims back.
"""

import marshal
from array import array
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Factor, Kind, PoseKey
from driftmap.graph.factor_arrays import Numbers
from driftmap.graph.kernel import kernel
from driftmap.graph.problem import Folded
from driftmap.graph.ragged import words
from driftmap.model.arrays import Floats, Ints

_SECTIONS = 10
_WORD_BYTES = 8


class Parcels(NamedTuple):
    """Some parcels, laid end to end."""

    pose_counts: Ints  # By parcel, like the next three.
    factor_counts: Ints
    misfit: Floats
    spare: Ints  # Rows and redundancy, less the poses' coordinates.
    poses: Floats  # In the place's frame.
    shapes: Ints  # By factor: its anchor and its pose (or -1) among the parcel's, its landmarks, its rows.
    landmarks: Ints
    numbers: Numbers


def pack(group: Group, parts: Sequence[Folded], keys: Sequence[PoseKey], poses: Floats) -> bytes:
    """Parts of claims, each with one factor, and their poses."""
    shapes, landmarks, labels = array("q"), array("q"), []
    pose_values, points, roots, targets, pulls = [], [], [], [], []
    misfit, spare = 0.0, -group.dof * len(keys)
    for part in parts:
        (factor,), rows = part.factors, len(part.factors[0].target)
        pose = keys.index(factor.poses[0]) if factor.poses else -1
        shapes.extend((keys.index(factor.anchor), pose, len(factor.landmarks), rows))
        landmarks.extend(factor.landmarks)
        pose_values.append(words(factor.pose_values))
        points.append(words(factor.landmark_values))
        roots.append(words(factor.root))
        targets.append(words(factor.target))
        pulls.append(bytes(_WORD_BYTES * factor.root.shape[1]) if factor.pull is None else words(factor.pull))
        misfit, spare = misfit + part.misfit, spare + part.redundancy + rows
        told = float(part.misfit), int(part.redundancy), bool(part.trusted), part.tag, part.anchors
        labels.append((part.name, part.kind.value, *told))
    label = marshal.dumps((list(keys), labels))
    sections = [
        *(array("d", (misfit, spare)).tobytes(), words(poses), shapes.tobytes(), landmarks.tobytes()),
        *map(b"".join, (pose_values, points, roots, targets, pulls)),
        label + bytes(-len(label) % _WORD_BYTES),
    ]
    return b"".join([array("q", [len(section) // _WORD_BYTES for section in sections]), *sections])


def join(group: Group, parcels: Sequence[bytes]) -> Parcels:
    flat = np.frombuffer(b"".join(parcels), dtype=np.int64)
    lengths, starts, regrouped = _regroup(flat, len(parcels))
    tally, poses, shapes, landmarks, *numbers = np.split(regrouped.view(np.float64), starts[1:-1])
    return Parcels(
        pose_counts=lengths[:, 1] // group.size,
        factor_counts=lengths[:, 2] // 4,
        misfit=tally[::2],
        spare=tally[1::2].astype(np.int64),
        poses=poses.reshape(-1, group.size),
        shapes=shapes.view(np.int64).reshape(-1, 4),
        landmarks=landmarks.view(np.int64),
        numbers=Numbers(*numbers),
    )


@kernel
def _regroup(flat: Ints, count: int) -> tuple[Ints, Ints, Ints]:
    """Each parcel's section lengths, and all but the labels, section by section, with where each starts."""
    lengths, starts, at = np.empty((count, _SECTIONS), np.int64), np.zeros(_SECTIONS, np.int64), 0
    for parcel in range(count):
        for section in range(_SECTIONS):
            lengths[parcel, section] = flat[at + section]
        at += _SECTIONS + lengths[parcel].sum()
    for section in range(_SECTIONS - 1):
        starts[section + 1] = starts[section] + lengths[:, section].sum()
    out, filled, at = np.empty(starts[-1], np.int64), starts.copy(), 0
    for parcel in range(count):
        at += _SECTIONS
        for section in range(_SECTIONS - 1):
            for i in range(lengths[parcel, section]):
                out[filled[section] + i] = flat[at + i]
            filled[section] += lengths[parcel, section]
            at += lengths[parcel, section]
        at += lengths[parcel, _SECTIONS - 1]
    return lengths, starts, out


def unpack(group: Group, parcel: bytes) -> tuple[list[Folded], list[PoseKey], Floats]:
    """The inverse of `pack`."""
    lengths = array("q", parcel[: _SECTIONS * _WORD_BYTES])
    flat, starts = np.frombuffer(parcel), np.cumsum([_SECTIONS, *lengths]).tolist()
    keys, labels = marshal.loads(parcel[starts[-2] * _WORD_BYTES :])

    def take(section: int, *shape: int) -> Floats:
        start = starts[section]
        starts[section] += shape[0] * shape[1] if len(shape) > 1 else shape[0]
        return flat[start : starts[section]].reshape(shape).copy()

    parts = []
    for name, kind, *told in labels:
        anchor, pose, count, rows = take(2, 4).view(np.int64).tolist()
        poses, landmarks = (keys[pose],) if pose >= 0 else (), tuple(take(3, count).view(np.int64).tolist())
        width = group.dof * len(poses) + group.dim * count
        pose_values, points, pull = take(4, len(poses), group.size), take(5, count, group.dim), take(8, width)
        root, target = take(6, rows, width), take(7, rows)
        factor = Factor(
            keys[anchor], poses, pose_values, landmarks, points, root, target, pull if pull.any() else None
        )
        parts.append(Folded(name, Kind(kind), (factor,), *told))
    return parts, keys, take(1, len(keys), group.size)
