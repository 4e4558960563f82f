"""A pin on summed path, given landmarks and perhaps the pin before it. It adds no information."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.contract import Cover, Draft, Statement, Subject
from driftmap.engines.clustered.wire import bits, rounding
from driftmap.engines.clustered.wire.pieces import shape_of
from driftmap.gaussian.factor import Claim, Factor, Kind
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

_GRID, _ROW_BITS, _TARGET_STEP = -10, 15, -13
_SAME_SIGMAS, _SAME_SHARE = 2.0**-8, 0.01  # Of the pin's mean, and of each row of its root.


class Basis(NamedTuple):
    """What a conditional was made from, so that its owner can tell when that has changed, in any life."""

    first: int  # The ids of the poses that bear on it.
    last: int
    path: int  # Checksums.
    forces: int


@dataclass(frozen=True, eq=False)
class Conditional:
    """cost = ½ |root · d − target|², with d as in a `Factor` that is anchored at `pose`."""

    pose: int
    before: int | None
    before_value: Floats  # (1 or 0, size)
    landmarks: Ints
    points: Floats
    root: Floats
    target: Floats
    needs: Ints  # Own seqs, ascending.
    basis: Basis


def draft(group: Group, conditional: Conditional) -> Draft:
    c, basis = conditional, conditional.basis
    shape = rounding.counted(np.append(rounding.flat_pose(group, c.before_value), c.points), _GRID)
    before, points = shape_of(group, shape, _GRID, len(c.landmarks))
    exponents = rounding.exponents_below(np.abs(c.root).max(axis=1)) - _ROW_BITS
    root = rounding.counted(c.root, exponents[:, None])
    offset = np.append(group.difference(before, c.before_value), c.points - points)
    target = c.target + np.ldexp(root.astype(np.float64), exponents[:, None]) @ offset
    body = bits.pack(
        [0 if c.before is None else c.pose - c.before, c.pose - basis.first, basis.last - c.pose],
        [basis.path, basis.forces],
        rounding.gaps(c.needs),
        rounding.gaps(c.landmarks),
        shape,
        exponents,
        root,
        rounding.counted(target, _TARGET_STEP),
    )
    return Draft(Subject.CONDITIONAL, c.pose, c.pose, body)


def basis_of(pose: int, body: bytes) -> Basis:
    (_, back, ahead), checksums = (column.tolist() for column in bits.unpack(body)[:2])
    return Basis(pose - back, pose + ahead, *checksums)


def says_the_same(group: Group, old: bytes, new: bytes) -> bool:
    """Whether two conditionals of one pin differ by too little to show in any answer."""
    before, after = bits.unpack(old), bits.unpack(new)
    if _scope(before) != _scope(after):
        return False
    a, b = (_factor(group, 0, 0, columns) for columns in (before, after))
    moved = np.append(group.difference(a.pose_values, b.pose_values), a.landmark_values - b.landmark_values)
    return bool(
        np.linalg.norm(b.target - b.root @ moved - a.target) < _SAME_SIGMAS
        and (np.linalg.norm(b.root - a.root, axis=1) < _SAME_SHARE * np.linalg.norm(a.root, axis=1)).all()
    )


def _scope(columns: Sequence[Ints]) -> tuple[int, ...]:
    """The pin before, the first and last need, and the landmarks. A restart forgets the needs between."""
    head, _, needs, landmarks = columns[:4]
    return int(head[0]), *needs[:1].tolist(), int(needs.sum()), *landmarks.tolist()


def statements(group: Group, owner: int, pose: int, body: bytes) -> list[Statement]:
    columns = bits.unpack(body)
    name, needs = (owner, int(Subject.CONDITIONAL), pose, pose), columns[2].cumsum()
    claim = Claim(name, Kind.CONDITIONAL, _factor(group, owner, pose, columns))
    return [Statement(claim, Cover(), np.column_stack([np.full(len(needs), owner), needs]))]


def _factor(group: Group, owner: int, pose: int, columns: Sequence[Ints]) -> Factor:
    head, _, _, landmarks, shape, exponents, root, target = columns
    before, points = shape_of(group, shape, _GRID, len(landmarks))
    return Factor(
        (owner, pose),
        ((owner, pose - int(head[0])),) * len(before),
        before,
        tuple(landmarks.cumsum().tolist()),
        points,
        np.ldexp(root.reshape(group.dof, -1).astype(np.float64), exponents[:, None]),
        target * 2.0**_TARGET_STEP,
    )
