"""What the evidence ties together rigidly, and which coordinates it leaves for the solver to choose.

Poses joined by measured relative poses form a body. A point that two bodies both measure is a hinge, and as
many common points as there are dimensions weld them into a cluster. What the remaining hinges allow is the
null space of their velocity equations: a triangle of hinges is rigid, and a chain of them is not.
A cluster with tilts can't tip, so two hinges hold it to the mine, or to another such.
"""

from dataclasses import dataclass

import numpy as np
from scipy import linalg, sparse
from scipy.sparse.csgraph import connected_components

from driftmap.audit.solving.problem import MINE, Model, Problem
from driftmap.audit.solving.tilts import Plumbs
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints

_NONE = np.empty(0, dtype=np.int64)
_ROTATION_LEVER_M = 1e6


def components(count: int, a: Ints, b: Ints) -> Ints:
    """For each of `count` nodes, the lowest node that the edges (a, b) connect it to."""
    graph = sparse.csr_matrix((np.ones(len(a)), (a, b)), shape=(count, count))
    labels = connected_components(graph, directed=False)[1]
    return np.unique(labels, return_index=True)[1][labels]


@dataclass(frozen=True)
class Skeleton:
    """Only what is joined to what: `edges` are rigid pairs of poses, and in `sights` a pose fixes a point."""

    first_landmark: int
    count: int
    edges: Ints
    sights: Ints
    plumbs: Plumbs

    @classmethod
    def of(cls, problem: Problem) -> "Skeleton":
        def pairs(*models: Model) -> Ints:
            chosen = [f for f in problem.factors if f.model in models]
            return np.concatenate([_NONE.reshape(0, 2), *(np.column_stack([f.a, f.b]) for f in chosen)])

        edges, sights = pairs(Model.RELATIVE), pairs(Model.POSITION, Model.POLAR)
        return cls(problem.variables.first_landmark, len(problem.variables), edges, sights, problem.plumbs())

    def bodies(self) -> Ints:
        """For each pose, the first pose of its body."""
        return components(self.first_landmark, *self.edges.T)

    def holds(self, labels: Ints) -> tuple[Ints, Ints]:
        """The distinct pairs of a pose's label and a point fixed to that pose, sorted by label."""
        seen_poses = self.sights[self.sights[:, 1] < self.first_landmark, 1]
        holders, points = labels[np.r_[self.sights[:, 0], seen_poses]], np.r_[self.sights[:, 1], seen_poses]
        keys = np.unique(holders * self.count + points)
        return keys // self.count, keys % self.count

    def clusters(self, dim: int) -> Ints:
        """For each pose, the first pose of its cluster."""
        labels = self.bodies()
        while labels.any():
            if not (welds := self.sharing(labels, dim)).size:
                break
            labels = components(len(labels), *welds)[labels]
        return labels

    def sharing(self, labels: Ints, fewest: int) -> Ints:
        """A column for each two labels whose poses hold so many points in common."""
        holders, points = self.holds(labels)
        holding = sparse.csr_matrix((np.ones(len(points)), (holders, points)), (len(labels), self.count))
        common = (holding @ holding.T).tocoo()
        return np.stack([common.row, common.col])[:, (common.data >= fewest) & (common.row < common.col)]


@dataclass
class Rigid:
    """What is rigid with what. Poses go by labels, which are the first such pose where all are at hand."""

    clusters: Ints
    origins: Ints  # For each pose, what it is rigid with.
    held: Ints  # Each origin times `count`, plus a point that it holds.
    count: int  # Of the variables.

    def tied(self, variables: Ints, origin: int | Ints) -> Bools:
        """Which of the variables are rigid with the pose `origin`, or each with its own."""
        frame = self.origins[origin]
        poses = variables < len(self.origins)
        points = np.isin(frame * self.count + variables, self.held)
        return np.where(poses, self.origins[np.where(poses, variables, MINE)] == frame, points)

    def first_origins(self) -> Ints:
        """For each variable, the first pose that it is rigid with."""
        origins = np.full(self.count, self.count)
        np.minimum.at(origins, self.held % self.count, self.held // self.count)
        origins[: len(self.origins)] = self.origins
        return origins

    def landmarks_held(self) -> Ints:
        """Rows of an origin and a landmark, which they count from 0."""
        pairs = np.column_stack([self.held // self.count, self.held % self.count - len(self.origins)])
        return pairs[pairs[:, 1] >= 0]


class Ties(Rigid):
    def __init__(self, skeleton: Skeleton, group: Group, state: Floats) -> None:
        self.clusters = skeleton.clusters(group.dim)
        holders, points = skeleton.holds(self.clusters)
        # Coordinates whose values are a mere choice of frame or of a hinge's angle.
        self.gauge = np.zeros((skeleton.count, group.dof), dtype=bool)
        self.gauge[self.clusters] = True
        if len(upright := np.setdiff1d(self.clusters[skeleton.plumbs.poses], [MINE])):
            steepest = np.abs(group.rotation(state[upright])[:, 2]).argmax(axis=1)
            self.gauge[upright, group.dim :] = np.eye(3, dtype=bool)[steepest]
        rigid = np.arange(len(self.clusters))
        hinge = np.bincount(points, minlength=skeleton.count)[points] > 1
        if hinge.any():
            hinged, motions = _hinge_motions(group, state, holders[hinge], points[hinge])
            motions = _level(group, state[hinged], motions, np.isin(hinged, upright))
            self.gauge[hinged] = _pinned(motions, group.dim)
            rigid[hinged] = hinged[_moving_together(group.adjoint(state[hinged]) @ motions)]
        self.origins, self.count = rigid[self.clusters], skeleton.count
        self.held = np.unique(rigid[holders] * self.count + points)
        # Points that things not rigid with each other have in common.
        self.hinges = np.flatnonzero(np.bincount(self.held % self.count) > 1)
        if len(upright) and hinge.any():
            pairs = skeleton.sharing(self.clusters, group.dim - 1)
            welds = pairs[:, np.isin(pairs, [MINE, *upright]).all(axis=0) & np.equal(*rigid[pairs])]
            self.clusters = components(len(rigid), *welds)[self.clusters]


def _hinge_motions(group: Group, state: Floats, holders: Ints, points: Ints) -> tuple[Ints, Floats]:
    """The hinged clusters, and a basis (cluster, tangent of its first pose, motion) of how they can move."""
    hinged, which = np.unique(np.r_[MINE, holders], return_inverse=True)
    poses = state[holders]
    velocity = np.zeros((len(points), group.dim, len(hinged), group.dof))
    local = group.to_local(poses, state[points, : group.dim])
    velocity[np.arange(len(points)), :, which[1:]] = group.rotation(poses) @ group.generators(local)
    _, first, same = np.unique(points, return_index=True, return_inverse=True)
    equations = (velocity - velocity[first[same]])[:, :, 1:].reshape(len(points) * group.dim, -1)
    basis = linalg.null_space(equations, rcond=1e-10)
    motions = np.zeros((len(hinged), group.dof, basis.shape[1]))
    motions[1:] = basis.reshape(motions[1:].shape)
    return hinged, motions


def _level(group: Group, poses: Floats, motions: Floats, is_upright: Bools) -> Floats:
    """Those of the motions that tip no cluster with tilts. The others are no choice."""
    if not (is_upright.any() and motions.size):
        return motions
    tips = group.rotation(poses[is_upright])[:, :2] @ motions[is_upright, group.dim :]
    _, sizes, axes = np.linalg.svd(tips.reshape(-1, motions.shape[2]))
    return motions @ axes[np.count_nonzero(sizes > 1e-10) :].T


def _pinned(motions: Floats, dim: int) -> Bools:
    """As many coordinates as there are motions, which stop them all.

    Rotations go first. A position would stop a hinge only until it is in line with it, and near there the
    least change of shape swings the whole map around.
    """
    clusters, dof, count = motions.shape
    motions = motions * np.where(np.arange(dof) < dim, 1.0, _ROTATION_LEVER_M)[:, None]
    pinned = np.zeros(clusters * dof, dtype=bool)
    if count:
        pinned[linalg.qr(motions.reshape(-1, count).T, mode="r", pivoting=True)[1][:count]] = True
    return pinned.reshape(clusters, dof)


def _moving_together(twists: Floats) -> Ints:
    """For each cluster, the first one that has the same twist in every motion."""
    return np.array([np.argmax(np.abs(twists - t).max(axis=(1, 2), initial=0.0) < 1e-7) for t in twists])
