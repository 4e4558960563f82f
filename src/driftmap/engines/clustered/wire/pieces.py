"""A piece of path as bytes: a Gaussian over its last pose and its landmarks, as seen from its first pose.

The root is rounded coarsely, and the target is then chosen so that the gradient is exact at the shape that
the owner expects. Rounding so costs only in proportion to how far the map strays from that shape.
"""

from dataclasses import dataclass
from enum import IntEnum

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

_POINT_STEP_M = 2.0**-10
_TURN_STEP = 2.0**-14
_ROOT_BITS = 7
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


def on_grid(group: Group, shape: Shape) -> Shape:
    """The nearest shape that a record can state."""
    return _write_shape(Writer(), group, shape)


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
    rounded = None if skipped else _write_split(body, group, shape, root)
    form = _Form.POSE if skipped else _Form.WHOLE if rounded is None else _Form.SPLIT
    if rounded is None:
        body = Writer()
        rounded = gaussians.write_root(body, root, _ROOT_BITS)
    gradient = root.T @ (root @ expected + residual)
    body.put(bits)
    body.rounded(rounded @ expected - np.linalg.solve(rounded.T, gradient), 2.0**-bits)

    out = _labelled(label, form)
    out.put(bool(chain.sightings.trusted.all()), group.dim * (len(chain.sightings) - len(landmarks)))
    out.rounded(triangle[-1:, -1] ** 2, _MISFIT_STEP)
    out.ids(landmarks)
    _write_shape(out, group, shape)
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
    shape, landmarks = _read_shape(source, group, len(ids)), tuple(ids.tolist())
    if form == _Form.SPLIT:
        near = source.array(len(ids)).astype(np.bool_)
        width = int(near.sum()) * group.dim
        hold = source.rounded((group.dof, width), gaussians.read_steps(source, width))
    root = gaussians.read_root(source, shape.points.size + group.dof * (form == _Form.WHOLE))
    target = source.rounded((len(root) + group.dof * (form == _Form.SPLIT),), 2.0 ** -source.one())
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
    return _read_shape(source, group, len(source.ids()))


def _labelled(label: Label, form: _Form) -> Writer:
    out = Writer()
    out.put(form, label.opens, label.checksum)
    write_time(out, label.taken_s)
    out.ids(label.covered)
    out.ids(label.rejected)
    return out


def _pose_steps(group: Group) -> Floats:
    return np.array([_POINT_STEP_M] * group.dim + [_TURN_STEP] * (group.dof - group.dim))


def _write_shape(out: Writer, group: Group, shape: Shape) -> Shape:
    flat = out.rounded(gaussians.flat_pose(group, shape.end), _pose_steps(group))
    return Shape(gaussians.pose_from_flat(group, flat), out.rounded(shape.points, _POINT_STEP_M))


def _read_shape(source: Reader, group: Group, count: int) -> Shape:
    end = gaussians.pose_from_flat(group, source.rounded((group.dof,), _pose_steps(group)))
    return Shape(end, source.rounded((count, group.dim), _POINT_STEP_M))


def _write_split(out: Writer, group: Group, shape: Shape, root: Floats) -> Floats | None:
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
    near: Bools = (np.abs(hold) * sigmas).reshape(dof, count, dim).max(axis=(0, 2)) > 2.0**-_ROOT_BITS
    columns = np.repeat(near, dim)
    out.array(near)
    steps = gaussians.write_steps(out, 2.0**-_ROOT_BITS / sigmas[columns])
    top = out.rounded(hold[:, columns], steps) @ seen[columns]
    if near.sum() < dim or np.abs((top - root[:dof]) @ inverse).max() > 4 * 2.0**-_ROOT_BITS:
        return None
    rest = gaussians.write_root(out, root[dof:, dof:], _ROOT_BITS)
    return np.vstack([top, np.hstack([np.zeros((len(rest), dof)), rest])])
