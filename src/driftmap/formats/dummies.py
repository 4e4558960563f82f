"""Keeps the numbers that have no weight from deciding anything.

Files write a compass reading as a pose prior at the origin, and a satellite fix as one that faces east. But a
robot needs some information in every direction, and its residual is the logarithm of the whole pose, in which
a large error of one coordinate bends the others. So each dummy gives way to a rough guess.
"""

import numpy as np

from driftmap.formats.frame import exact
from driftmap.formats.noise import NO_INFORMATION, turned
from driftmap.formats.pose_graph import Edge, PoseGraph
from driftmap.formats.reckoning import TIES, Reckoning, ends_of
from driftmap.formats.weights import Unweighted, unweighted, weighted_part
from driftmap.geometry import Group
from driftmap.model.arrays import Floats

_LEAST_SHARE = 1e-11  # Of a matrix's greatest weight, for a direction with none. Robots admit 1e-12.
_UNMEASURED = 0.05  # The most that any tie feels of a motion of one radian, or of the ties' whole extent.


def replace_dummies(graph: PoseGraph, group: Group) -> None:
    free = unweighted(graph.edges, group.dim)
    for i, each in free.items():
        if graph.edges[i].kind == "prior" and each.ranks[1] == len(each.turns):
            _drop_rotation(graph.edges[i], group)
            graph.notes.add(
                graph.edges[i].where, "a prior with no weight on its rotation is one on a position"
            )
    if not (free := free and unweighted(graph.edges, group.dim)):
        return
    guess = Reckoning(graph, group, free)
    held = _anchor(graph, group, guess, free)
    for i, each in free.items():
        _replace(graph.edges[i], group, guess.value_of(graph.edges[i]), each, NO_INFORMATION / len(free))
    graph.edges += held


def _drop_rotation(edge: Edge, group: Group) -> None:
    dim, matrix, axes = group.dim, edge.matrix, group.rotation(np.array(edge.value))
    alone = matrix[:dim, :dim] - matrix[:dim, dim:] @ np.linalg.solve(matrix[dim:, dim:], matrix[dim:, :dim])
    edge.kind, edge.value, edge.matrix = "position_prior", edge.value[:dim], turned(alone, axes.T)


def _replace(edge: Edge, group: Group, guess: Floats, free: Unweighted, faint: float) -> None:
    """What has weight stays as it is stated."""
    dim, value, is_pose = group.dim, np.array(edge.value), bool(len(free.turns))
    axes = group.rotation(value) if is_pose else np.eye(dim)
    value[:dim] += axes @ free.moves @ axes.T @ (guess[:dim] - value[:dim])
    if edge.kind in TIES:  # There may be thousands, which together must not pull towards the guess either.
        matrix = weighted_part(edge, free._replace(turns=0 * free.turns))
        matrix[:dim, :dim] += max(faint, _LEAST_SHARE * np.trace(matrix[:dim, :dim])) * free.moves
        edge.matrix = (matrix + matrix.T) / 2
    if is_pose:
        spin = _free_spin(group, group.between(value, guess), free)
        value, edge.matrix = group.compose(value, spin), turned(edge.matrix, group.rotation(spin))
    edge.value = value.tolist()


def _free_spin(group: Group, gap: Floats, free: Unweighted) -> Floats:
    """The part of that pose's rotation that costs nothing."""
    gap = group.normalised(np.concatenate([np.zeros(group.dim), gap[group.dim :]]))
    if free.ranks[1] in (0, len(free.turns)):
        return gap if free.ranks[1] else group.identity()
    axis = free.turns if free.ranks[1] == 1 else np.eye(3) - free.turns
    quaternion = np.append(axis @ gap[3:6], gap[6] or 1e-9)
    twist = np.concatenate([np.zeros(3), quaternion / np.linalg.norm(quaternion)])
    return twist if free.ranks[1] == 1 else group.compose(gap, group.inverse(twist))


def _anchor(graph: PoseGraph, group: Group, guess: Reckoning, free: dict[int, Unweighted]) -> list[Edge]:
    """A prior that holds the first pose in the directions that partial priors leave unmeasured."""
    first, dim = min(guess.roots), group.dim
    if first[0] or free.keys().isdisjoint(ties := guess.ties[first]):
        return []
    origin, rows = guess.pose(first), []
    places = np.array([guess.positions[ends_of(graph.edges[i])[0]] for i in ties])
    size_m = float(np.abs(places - origin[:dim]).max(initial=1.0))
    for i in ties:
        edge, pose = graph.edges[i], guess.pose(ends_of(graph.edges[i])[0])
        axes = group.rotation(np.array(edge.value)) if edge.kind == "prior" else np.eye(dim)
        moved = group.adjoint(group.between(pose, origin))[: len(edge.matrix)]
        moved[:dim] = axes.T @ group.rotation(pose) @ moved[:dim] / size_m
        rows.append(free[i].kept @ moved if i in free else moved)
    scales = np.where(np.arange(group.dof) < dim, size_m, 1.0)
    felt = np.vstack(rows) * scales
    motions = np.linalg.eigh(felt.T @ felt)[1].T
    if not len(unmeasured := motions[np.abs(felt @ motions.T).max(axis=0) < _UNMEASURED]):
        return []
    edge = exact("prior", first[1], origin.tolist(), dim, graph.edges[ties[0]].file, f"vertex {first[1]}")
    sigmas = np.diag(edge.matrix) ** -0.5
    held = np.linalg.qr((unmeasured * scales / sigmas).T)[0]
    matrix = (held @ held.T + _LEAST_SHARE * np.eye(group.dof)) / np.outer(sigmas, sigmas)
    edge.matrix = (matrix + matrix.T) / 2
    graph.notes.add(
        edge.where, "the priors leave the map free to move, so this pose is held in those directions"
    )
    return [edge]
