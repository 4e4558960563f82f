"""A first guess from the measurements alone, or bent towards what some answers say.

Each body gets its shape from a chordal relaxation (rotations by linear least squares, then positions), which
spreads a loop's drift evenly and so avoids the twisted minima that dead reckoning leads to. The bodies are
then laid on each other by their common points.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import qdldl
from scipy import sparse

from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, Model, Problem
from driftmap.audit.solving.ranges import is_a_range
from driftmap.audit.solving.ties import components
from driftmap.audit.solving.tilts import UP, Plumbs, stand_up
from driftmap.audit.tables import Kind
from driftmap.geometry import GROUPS, Group
from driftmap.geometry.group import times
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates

_HINT_ROOT = 1e3  # An answer's pose counts as a measurement good to 1 mm and 1 mrad.
_IGNORED = 1e-3
_WEIGHT_SPAN = 1e4  # Weights are kept this near their median, so that a guess is never ill-conditioned.


def first_guess(problem: Problem, hints: Sequence[Snapshot] = ()) -> Floats:
    group, variables = problem.group, problem.variables
    state = np.tile(group.identity(), (len(variables), 1))
    edges = [f for f in problem.factors if f.model is Model.RELATIVE] + _hinted(problem, hints)
    bodies = np.arange(variables.first_landmark)
    if edges:
        joined = joined_factors(edges)
        bodies = components(len(bodies), joined.a, joined.b)
        state[: len(bodies)] = _chordal(group, joined, bodies)
    if sights := [f for f in relaxed(problem).factors if f.model is Model.POSITION]:
        lay_bodies(group, state, bodies, joined_factors(sights), problem.plumbs())
    else:
        stand_up(state, bodies, problem.plumbs())
    return state


def relaxed(problem: Problem) -> Problem:
    """The problem with each range and bearing as a position, which converges from much further away."""

    def as_positions(factors: Factors) -> Factors:
        if factors.model is not Model.POLAR:
            return factors
        # The floor keeps a point at the sensor from getting an unbounded weight across its line of sight.
        away = np.column_stack([np.maximum(factors.value[:, 0], 0.5), factors.value[:, 1:]])
        root = factors.root @ problem.group.polar(problem.group.cartesian(away))[1]
        root[is_a_range(factors)] *= _IGNORED  # Its bearing is a dummy.
        return replace(factors, model=Model.POSITION, value=problem.group.cartesian(factors.value), root=root)

    return replace(problem, factors=[as_positions(factors) for factors in problem.factors])


def sure_factors(group: Group, model: Model, a: Ints, b: Ints, value: Floats) -> Factors:
    """Made-up measurements that hold a guess to known values."""
    kind, size = (Kind.PRIOR, group.dof) if model is Model.RELATIVE else (Kind.SURVEY, group.dim)
    return Factors(kind, model, a, b, value, np.tile(_HINT_ROOT * np.eye(size), (len(a), 1, 1)))


def joined_factors(parts: Sequence[Factors]) -> Factors:
    columns = (np.concatenate([getattr(f, name) for f in parts]) for name in ("a", "b", "value", "root"))
    return Factors(parts[0].kind, parts[0].model, *columns)


def hinted_values(
    state: Floats, estimates: Estimates, found: Ints, size: int, frames: Sequence[str], centre: Floats
) -> None:
    """Sets the variables `found` to those of the estimates that have this size and are in these frames."""
    if estimates.means.shape[1] != size:
        return
    group, names = GROUPS[len(centre)], np.array(estimates.frames, dtype=str)
    values = np.tile(group.identity(), (len(found), 1))
    values[:, :size] = estimates.means
    values[names == MINE_FRAME, : group.dim] -= centre
    usable = (found != UNKNOWN) & np.isin(names, frames) & np.isfinite(values).all(axis=1)
    state[found[usable]] = group.normalised(values[usable])


def _hinted(problem: Problem, hints: Sequence[Snapshot]) -> list[Factors]:
    """The answers' poses, as measurements from their frames' origins."""
    group, variables, edges = problem.group, problem.variables, []
    for hint in hints:
        if hint.poses.means.shape[1:] != (group.size,):
            continue
        origins = {frame: variables.origin_of(frame) for frame in set(hint.poses.frames)}
        a = np.array([origins[frame] for frame in hint.poses.frames], dtype=np.int64)
        b, value = variables.poses(hint.robot, hint.poses.ids), hint.poses.means.copy()
        value[a == MINE, : group.dim] -= problem.centre
        usable = (a != UNKNOWN) & (b != UNKNOWN) & np.isfinite(value).all(axis=1)
        if usable.any():
            edges.append(sure_factors(group, Model.RELATIVE, a, b, value).where(usable))
    return edges


def _chordal(group: Group, edges: Factors, bodies: Ints) -> Floats:
    """Poses, with each body's first at the identity."""
    dim, anchored = group.dim, bodies == np.arange(len(bodies))
    strength = np.einsum("nij,nij->nj", edges.root, edges.root)
    turns = group.rotation(edges.value).swapaxes(1, 2)
    transposed = np.tile(np.eye(dim), (len(bodies), 1, 1))
    _fit(edges, strength[:, dim:].min(axis=1), turns, np.zeros_like(turns), transposed, anchored)
    poses = group.pose_of(_nearest_rotation(transposed.swapaxes(1, 2)), np.zeros((len(bodies), dim)))
    shifts = times(group.rotation(poses[edges.a]), edges.value[:, :dim])[:, None, :]
    positions = np.zeros((len(bodies), 1, dim))
    _fit(edges, strength[:, :dim].min(axis=1), np.ones((len(edges), 1, 1)), shifts, positions, anchored)
    poses[:, :dim] = positions[:, 0]
    return poses


def _fit(
    edges: Factors, weight: Floats, gain: Floats, shift: Floats, x: Floats, anchored: np.ndarray
) -> None:
    """Moves the matrices x that aren't anchored to the least squares of x[b] − gain · x[a] − shift."""
    if anchored.all():
        return
    count, size, middle = len(edges), x.shape[1], np.median(weight)
    root = np.sqrt(np.clip(weight / middle, 1 / _WEIGHT_SPAN, _WEIGHT_SPAN))[:, None, None]
    blocks = np.stack([-root * gain, root * np.eye(size)], axis=1).reshape(-1, size, size)
    layout = (blocks, np.column_stack([edges.a, edges.b]).ravel(), 2 * np.arange(count + 1))
    jacobian = sparse.bsr_matrix(layout, shape=(count * size, len(x) * size)).tocsc()
    flat, free = x.reshape(len(x) * size, -1), np.flatnonzero(np.repeat(~anchored, size))
    residual = jacobian @ flat - (root * shift).reshape(count * size, -1)
    moving = jacobian[:, free]
    solver = qdldl.Solver((moving.T @ moving).tocsc())
    flat[free] -= np.column_stack([solver.solve(np.ascontiguousarray(g)) for g in (moving.T @ residual).T])


def _nearest_rotation(matrix: Floats) -> Floats:
    if matrix.shape[-1] == 2:
        angle = np.arctan2(matrix[..., 1, 0] - matrix[..., 0, 1], matrix[..., 0, 0] + matrix[..., 1, 1])
        return np.stack([np.cos(angle), -np.sin(angle), np.sin(angle), np.cos(angle)], -1).reshape(
            matrix.shape
        )
    left, _, right = np.linalg.svd(matrix)
    left[..., -1] *= np.linalg.det(left @ right)[..., None]
    return left @ right


def lay_bodies(group: Group, state: Floats, bodies: Ints, sights: Factors, plumbs: Plumbs) -> None:
    """Moves the bodies onto their common points, and sets landmarks.

    Hinges go last. A body that hung on one too soon would take any angle, and pass that on to its neighbours.
    """
    while ((welded := _lay(group, state, bodies, sights, group.dim)) != bodies).any():
        bodies = welded
    stand_up(state, bodies, plumbs)
    _lay(group, state, bodies, sights, 1, frozenset(bodies[plumbs.poses].tolist()))


def _lay(
    group: Group,
    state: Floats,
    bodies: Ints,
    sights: Factors,
    fewest: int,
    upright: frozenset[int] = frozenset(),
) -> Ints:
    """Moves each body onto at least so many points that earlier ones have placed, best known first.

    Returns, for each pose, the body that its own now lies with. The `upright` ones only yaw.
    """
    dim, count = group.dim, len(state)
    seen_poses = np.unique(sights.b[sights.b < len(bodies)])
    keys = bodies[np.r_[sights.a, seen_poses]] * count + np.r_[sights.b, seen_poses]
    places = np.concatenate([group.from_local(state[sights.a], sights.value), state[seen_poses, :dim]])
    keys, which, repeats = np.unique(keys, return_inverse=True, return_counts=True)
    local = np.column_stack([np.bincount(which, axis) for axis in places.T]) / repeats[:, None]
    holders, points = keys // count, keys % count
    placed, moves = np.full((count, dim), np.nan), np.tile(group.identity(), (len(bodies), 1))
    placed_with, lies_with, first = np.full(count, UNKNOWN), np.arange(len(bodies)), MINE
    waiting = np.ones(len(keys), dtype=bool)
    while waiting.any():
        known = placed_with[points] == first
        anchors = np.bincount(holders[waiting & known], minlength=1)
        if anchors.max() >= fewest:
            own = holders == (body := anchors.argmax())
            moves[body] = alignment(group, local[own & known], placed[points[own & known]], body in upright)
            new, lies_with[body] = own & ~known, first
        else:
            new = own = holders == (body := holders[waiting][0])
            first = body
        placed[points[new]], placed_with[points[new]] = group.from_local(moves[body], local[new]), first
        waiting &= ~own
    state[: len(bodies)] = group.compose(moves[bodies], state[: len(bodies)])
    state[len(bodies) :, :dim] = placed[len(bodies) :]
    return lies_with[bodies]


def alignment(group: Group, points: Floats, targets: Floats, is_upright: bool) -> Floats:
    """The rigid motion that takes the points nearest to the targets."""
    middle, target = points.mean(axis=0), targets.mean(axis=0)
    moments = (targets - target).T @ (points - middle)
    rotation = _nearest_rotation(moments)
    if is_upright:
        rotation = np.diag(UP)
        rotation[:2, :2] = _nearest_rotation(moments[:2, :2])
    return group.pose_of(rotation, target - rotation @ middle)
