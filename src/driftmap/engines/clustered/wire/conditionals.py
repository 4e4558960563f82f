"""A pin on summed path, given landmarks and perhaps the pin before it. It adds no information."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.contract import Cover, Draft, Statement, Subject
from driftmap.engines.clustered.wire import bits, rounding
from driftmap.engines.clustered.wire.pieces import shape_of
from driftmap.gaussian.calibration import Calibration
from driftmap.gaussian.factor import Claim, Factor, Kind
from driftmap.gaussian.message import with_up
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints

ONWARDS = 2**62  # Beyond every seq.
_COLUMNS, _CORRELATION_STEPS = 8, 64
_GRID, _ROW_BITS, _TARGET_STEP, _BIAS_STEP = -10, 13, -13, -4
_PULLED_ROW_BITS = 17  # A pull of a sigma or two turns any error in the root into a bend.
_SAME_SIGMAS, _SAME_SHARE = 2.0**-8, 0.01  # Of the pin's mean, and of each row of its root.
_NO_COVER = Cover()


class Basis(NamedTuple):
    """What a conditional was made from, so that its owner can tell when that has changed, in any life."""

    first: int  # The ids of the poses that bear on it.
    last: int
    path: int  # Checksums.
    forces: int


class Beyond(NamedTuple):
    """What path after a conditional's window would do to its pin."""

    fading: int = 0  # As in a `Statement`.
    with_end: tuple[float, ...] = ()  # The same. Only if sums have such path, and the log doesn't.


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
    outdated_by: tuple[int, int] | None = None  # As in a `Statement`: one seq, or all from one on.
    is_pulled: bool = False  # Raw path goes on from its pin, or a prior holds it.
    up: Floats | None = None
    bias: Floats | None = None  # The part of the target that is due to its owner's calibration.
    is_sound: bool = True  # These two are as in a `Calibration`.
    variance: float = 1.0
    beyond: Beyond = field(default_factory=Beyond)


def draft(group: Group, conditional: Conditional) -> Draft:
    c, basis, exact = conditional, conditional.basis, with_up(conditional.points, conditional.up)
    shape = rounding.counted(np.append(rounding.flat_pose(group, c.before_value), exact), _GRID)
    before, points = shape_of(group, shape, _GRID, len(exact))
    row_bits = _PULLED_ROW_BITS if c.is_pulled else _ROW_BITS
    exponents = rounding.exponents_below(np.abs(c.root).max(axis=1)) - row_bits
    root = rounding.counted(c.root, exponents[:, None])
    offset = np.append(group.difference(before, c.before_value), exact - points)
    target = c.target + np.ldexp(root.astype(np.float64), exponents[:, None]) @ offset
    ending = [c.outdated_by[0] - c.needs[-1], c.outdated_by[1] == ONWARDS] if c.outdated_by else []
    variance = 0 if c.is_sound else round(c.variance)
    flaws = [] if c.bias is None else [*rounding.counted(c.bias, _BIAS_STEP), variance]
    ending += [2 * c.beyond.fading] * bool(c.beyond.fading)
    body = bits.pack(
        [0 if c.before is None else c.pose - c.before, c.pose - basis.first, basis.last - c.pose, *ending],
        [basis.path, basis.forces, *(round(x * _CORRELATION_STEPS) for x in c.beyond.with_end)],
        rounding.gaps(c.needs),
        rounding.gaps(c.landmarks),
        shape,
        exponents,
        root,
        [*rounding.counted(target, _TARGET_STEP), *flaws],
    )
    return Draft(Subject.CONDITIONAL, c.pose, c.pose, body)


def extending(pose: int, new: bytes, old: bytes) -> bytes:
    """The new body, and behind it the old one if the pin opens a stretch of summed path that has grown since.

    A record can get to a robot without the sum that it needs. The old one then still holds that stretch.
    """
    before, after = basis_of(pose, old), basis_of(pose, new)
    if pose == before.first == after.first and before.last < after.last:
        return bits.pack(*bits.unpack(new), *bits.unpack(old))
    return new


def basis_of(pose: int, body: bytes) -> Basis:
    (_, back, ahead, *_), checksums = (column.tolist() for column in bits.unpack(body)[:2])
    return Basis(pose - back, pose + ahead, *checksums[:2])


def outdated_by(body: bytes) -> tuple[int, int] | None:
    """Of the newest."""
    return _outdated_by(bits.unpack(body))


def _outdated_by(columns: list[Ints]) -> tuple[int, int] | None:
    if len(head := columns[0].tolist()) < 5:
        return None
    first = head[3] + sum(columns[2].tolist())
    return first, ONWARDS if head[4] else first


def beyond(body: bytes) -> Beyond:
    """Of the newest."""
    return _beyond(bits.unpack(body))


def _beyond(columns: list[Ints]) -> Beyond:
    head, with_end = columns[0], (steps / _CORRELATION_STEPS for steps in columns[1].tolist()[2:])
    return Beyond(0 if len(head) % 2 else int(head[-1]) // 2, (*with_end,))


def says_the_same(group: Group, old: bytes, new: bytes) -> bool:
    """Whether two conditionals of one pin, given the same, differ by too little to show in any answer."""
    a, b = (read(group, 0, 0, body)[0] for body in (old, new))
    reshaped = with_up(a.landmark_values, a.up) - with_up(b.landmark_values, b.up)
    moved = np.append(group.difference(a.pose_values, b.pose_values), reshaped)
    return bool(
        np.linalg.norm(b.target - b.root @ moved - a.target) < _SAME_SIGMAS
        and (np.linalg.norm(b.root - a.root, axis=1) < _SAME_SHARE * np.linalg.norm(a.root, axis=1)).all()
    )


def statements(group: Group, owner: int, pose: int, body: bytes) -> list[Statement]:
    """Oldest first. They have one name, so the last whose needs are met is the one that is believed."""
    name, columns = (owner, int(Subject.CONDITIONAL), pose, pose), bits.unpack(body)
    said = []
    for at in reversed(range(0, len(columns), _COLUMNS)):
        factor, needs = _read(group, owner, pose, columns[at:])
        back, ahead = columns[at][1:3].tolist()
        variance = 0 if factor.bias is None else columns[at + _COLUMNS - 1][-1]
        noise = Calibration(np.empty(0), 1.0, variance) if variance else None
        claim = Claim(name, Kind.CONDITIONAL, factor, calibration=noise)
        needed = np.array([(owner, seq) for seq in needs.tolist()], np.int64).reshape(-1, 2)
        window, rest = (pose - back, pose + ahead), _beyond(columns[at:])
        unsure = (pose, pose) if rest.with_end else None
        said.append(
            Statement(claim, _NO_COVER, needed, (), window, _outdated_by(columns[at:]), unsure, *rest)
        )
    return said


def read(group: Group, owner: int, pose: int, body: bytes) -> tuple[Factor, Ints]:
    """The newest, and its needs."""
    return _read(group, owner, pose, bits.unpack(body))


def _read(group: Group, owner: int, pose: int, columns: list[Ints]) -> tuple[Factor, Ints]:
    head, _, needs, landmarks, shape, exponents, root, target = columns[:_COLUMNS]
    before, points = shape_of(group, shape, _GRID, (len(shape) - group.dof * bool(head[0])) // group.dim)
    rows, dof = np.ldexp(root.reshape(group.dof, -1).astype(np.float64), exponents[:, None]), group.dof
    factor = Factor(
        (owner, pose),
        ((owner, pose - int(head[0])),) * len(before),
        before,
        tuple(landmarks.cumsum().tolist()),
        points[: len(landmarks)],
        rows,
        target[:dof] * 2.0**_TARGET_STEP,
        up=points[-1] if len(points) > len(landmarks) else None,
        bias=target[dof:-1] @ rows * 2.0**_BIAS_STEP if len(target) > dof else None,
    )
    return factor, needs.cumsum()
