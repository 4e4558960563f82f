"""A piece of path as bytes: a Gaussian over its last pose and its landmarks, as seen from its first pose.

The root is rounded coarsely, and the target is then chosen so that the gradient is exact at the shape that
the owner expects. Rounding so costs only in proportion to how far the map strays from that shape.
"""

from dataclasses import dataclass
from enum import IntEnum
from functools import cache

import numpy as np

from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Shape
from driftmap.engines.clustered.wire import gaussians
from driftmap.engines.clustered.wire.contents import Content, name_of, read_time, write_time
from driftmap.engines.clustered.wire.integers import Reader, Writer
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


def decode(group: Group, record: Record) -> Content:
    source = Reader(record.body)
    form, opens, checksum = source.get(3)
    taken_s, covered, rejected = read_time(source), source.ids().reshape(-1, 2), source.ids()
    name = name_of(record)
    anchor, end = (record.owner, record.first - 1 + opens), (record.owner, record.last)
    no_poses = np.empty((0, group.size))
    if form == _Form.STEP:
        flat, root = gaussians.read_exact(source, group.dof)
        pose, no_points = gaussians.pose_from_flat(group, flat)[None], np.empty((0, group.dim))
        step = Factor(anchor, (end,), pose, (), no_points, root, np.zeros(group.dof))
        return Content(Claim(name, Kind.PATH, (step,)), covered, rejected, taken_s, checksum)

    (trusted, redundancy), misfit, ids = source.get(2), source.one() * _MISFIT_STEP, source.ids()
    bits = source.one()
    shape, landmarks = _read_shape(source, group, len(ids), bits), tuple(ids.tolist())
    if form == _Form.SPLIT:
        near = source.array(len(ids)).astype(np.bool_)
        width = int(near.sum()) * group.dim
        hold = source.rounded((group.dof, width), gaussians.read_steps(source, width))
    root = gaussians.read_root(source, shape.points.size + group.dof * (form == _Form.WHOLE))
    target = source.rounded(
        (len(root) + group.dof * (form == _Form.SPLIT),), 2.0 ** -(bits + _TARGET_EXTRA_BITS)
    )
    poses, pose_values = ((end,), shape.end[None]) if form == _Form.WHOLE else ((), no_poses)
    factors = [
        Factor(anchor, poses, pose_values, landmarks, shape.points, root, target[len(target) - len(root) :])
    ]
    if form == _Form.SPLIT:
        points = group.to_local(shape.end, shape.points[near])
        factors.append(
            Factor(end, (), no_poses, tuple(ids[near].tolist()), points, hold, target[: group.dof])
        )
    claim = Claim(name, Kind.PATH, tuple(factors), misfit, redundancy, bool(trusted and landmarks))
    return Content(claim, covered, rejected, taken_s, checksum)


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
