"""What a robot would believe if a blame were true.

A window meets the rest of the evidence at its *separator*: its tags, and the poses at its two ends. The
belief's information there, less that of the window as judged, is what the rest says. A rival puts its own fit
of the window to that. So tags that peers hold stay where they are, and those that hang on the blamed stretch
move with it.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.sensors.separation.blames import Blame
from driftmap.engines.clustered.sensors.separation.fits import DAMPING, Hypothesis, reduced
from driftmap.engines.clustered.sensors.separation.graph import CAMERA, FIXES, SURVEYS, Graph
from driftmap.gaussian import regular, widening
from driftmap.gaussian.factor import MINE, PoseKey
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.outliers.structure.joining import IN_VIEW_M

MOST_TAGS = 32
_OWN_SHARE = 0.85  # Of the information. Where the window seems to have more, it may have all.
_ASKEW_RAD = 0.15  # A fault may lead that far aside from the direction that its fit shows.
_EXACT = 1e-12  # The variance of a local frame's origin.


class Shape(NamedTuple):
    """A fit's separator, in the window's frame."""

    ends: Floats
    points: Floats
    is_anchored: bool  # That frame is the mine's.
    information: Floats

    def information_in(self, group: Group, frame: PoseKey) -> Floats:
        """In a local frame, its fixes and surveys say nothing of where it is as a whole."""
        if frame == MINE or not self.is_anchored:
            return self.information
        ends, middle = self.ends.copy(), self.ends[0, : group.dim]
        ends[:, : group.dim] -= middle
        motions = np.vstack([*group.adjoint(group.inverse(ends)), *group.generators(self.points - middle)])
        forces = self.information @ motions
        return self.information - forces @ regular.solve(
            motions.T @ forces + DAMPING * np.eye(group.dof), forces.T
        )


class Rival(NamedTuple):
    """A blame's fit. By pose, it has how that follows the separator, and what its covariance has more."""

    shape: Shape
    poses: Floats
    gains: Floats
    spreads: Floats
    only: Bools | None = None  # If it is local: the poses that it covers. It then covers no tag.


class Finding(NamedTuple):
    """The rivals in one window."""

    ids: Ints  # Of the poses that they cover. The first and the last are in the separator.
    tags: Ints
    judged: Shape
    rivals: list[Rival]

    @classmethod
    def of(cls, graph: Graph, judged: Hypothesis, nodes: Floats, blames: list[Blame]) -> "Finding":
        """Those `nodes` are the fit of the verdicts."""
        poses, near = _around(graph, np.any([x.is_loose for x in blames], axis=0))
        ends, tags = poses[[0, -1]], len(graph.ids) + near
        anchors = np.append(graph.columns(FIXES)[0], graph.columns(SURVEYS)[0])

        def rival(hypothesis: Hypothesis, at: Floats) -> Rival:
            information, gains, spreads = reduced(graph, hypothesis, at, np.append(ends, tags), poses)
            is_anchored = not np.isin(anchors, hypothesis.out).all()
            shape = Shape(at[ends], at[tags, : graph.group.dim], is_anchored, information)
            return Rival(shape, at[poses], gains.astype(np.float32), spreads)

        own, rivals = rival(judged, nodes), []
        for blame in blames:
            other, only = (
                rival(blame.hypothesis, blame.fit.nodes),
                blame.is_loose[poses] if blame.is_local else None,
            )
            rivals.append(other._replace(spreads=widening.positive(other.spreads - own.spreads), only=only))
        return cls(graph.ids[poses], graph.tags[near], own.shape, rivals)


def _around(graph: Graph, is_loose: Bools) -> tuple[Ints, Ints]:
    """The tags that are seen nearest to the loose poses, after the poses among those. Both are places."""
    count, (_, places, tags), loose = len(graph.ids), graph.columns(CAMERA), np.flatnonzero(is_loose)
    beside = loose.take(loose.searchsorted(np.arange(count)) - np.arange(2)[:, None], mode="clip")
    apart, nearest = np.abs(beside - np.arange(count)).min(axis=0), np.full(len(graph.tags), count)
    np.minimum.at(nearest, tags - count, apart[places])
    near, far = np.split(nearest.argsort(kind="stable"), [MOST_TAGS])
    return np.flatnonzero(apart <= max(nearest[far].min(initial=count), 1)), np.sort(near)


class Believed(NamedTuple):
    """The part of a separator that one frame of a belief holds."""

    frame: PoseKey
    has_end: Bools
    has_tag: Bools
    poses: Floats
    points: Floats
    covariance: Floats  # Of the poses and then the points, along the frame's axes.
    noise_scale: float

    @property
    def is_held(self) -> Bools:
        """By coordinate of the separator."""
        dim = self.points.shape[1]
        return np.append(self.has_end.repeat(3 * dim - 3), self.has_tag.repeat(dim))

    def placing(self, group: Group, shape: Shape) -> tuple[Floats, Floats]:
        """That fit's frame in this one, and the matrix that takes its coordinates to this frame's axes."""
        ends, origin = shape.ends[self.has_end], group.identity()
        if not (shape.is_anchored and self.frame == MINE):
            origin = group.compose(self.poses[0], group.inverse(ends[0]))
        turns = [group.rotation(origin)] * len(self.points)
        return origin, block_diag(*group.along_frame_axes(group.compose(origin, ends)), *turns)

    def without(self, group: Group, judged: Shape) -> Floats:
        """The information that it has besides the window's.

        The two were linearised apart, so their plain difference could be negative, or far too sure.
        """
        root = regular.cholesky(self.covariance + _EXACT * np.eye(len(self.covariance)))
        own = self.placing(group, judged)[1].T @ root
        shares, modes = np.linalg.eigh(
            own.T @ _marginal(judged.information_in(group, self.frame), self.is_held) @ own
        )
        duals = regular.inverse(root).T @ modes
        return np.asarray(duals * (1 - shares / _OWN_SHARE).clip(0, 1) @ duals.T)


class Placed:
    """A rival, with the information that the `rest` of the evidence has on the believed separator."""

    def __init__(self, group: Group, rival: Rival, believed: Believed, rest: Floats) -> None:
        self._group, self._rival, self._scale = group, rival, believed.noise_scale**2
        (ends, points, *_), is_held = rival.shape, believed.is_held
        own = rival.shape.information_in(group, believed.frame)
        self._origin, axes = believed.placing(group, rival.shape)
        ends = group.compose(self._origin, ends[believed.has_end])
        points = group.from_local(self._origin, points[believed.has_tag])
        gaps, picks = _gaps(group, ends, believed.poses), axes @ np.eye(len(is_held))[is_held]
        offset = np.append(gaps, believed.points - points)
        # A tag that the rival never sees is still within sight of its path.
        is_unseen = (own.diagonal()[is_held] < DAMPING) & (np.arange(len(offset)) >= gaps.size)
        bounds = is_unseen / (IN_VIEW_M + np.abs(gaps).max()) ** 2
        # A path that it leaves free to swing can do no more than turn round.
        bounds[: gaps.size].reshape(gaps.shape)[:, group.dim :] = np.pi**-2
        rest = rest + np.diag(bounds)
        whole = regular.inverse(own + picks.T @ rest @ picks + DAMPING * np.eye(len(is_held)))
        excess = widening.positive(picks @ whole @ picks.T - believed.covariance) * self._scale
        self._move, self._excess = whole @ picks.T @ rest @ offset, picks.T @ excess @ picks
        gap, tags = picks @ self._move - offset, slice(len(ends) * group.dof, None)
        self.strain = float(gap @ rest @ gap + self._move @ own @ self._move)  # The χ² of joining the two.
        # What the joint covariance of its tags needs besides.
        self.of_tags = (np.outer(gap, gap) / COVERED + excess)[tags, tags] * (rival.only is None)

    def of_poses(self, rows: Ints, means: Floats) -> Floats:
        """What the covariances of its poses in those rows need besides, if they are believed to be there."""
        group, own = self._group, self._rival
        gains = own.gains[rows].astype(float)
        poses = group.compose(self._origin, group.retract(own.poses[rows], gains @ self._move))
        gaps, axes = _gaps(group, means, poses)[..., None], group.along_frame_axes(poses)
        spreads = self._scale * own.spreads[rows] + gains @ self._excess @ gains.mT
        need = gaps @ gaps.mT / COVERED + axes @ spreads @ axes.mT
        if own.only is not None:
            need *= own.only[rows, None, None]
        return widening.widened(need, widening.pose_turns(need, group.dim) + _ASKEW_RAD**2, 1.0, group.dim)


def _gaps(group: Group, starts: Floats, ends: Floats) -> Floats:
    """From each pose to the other, along the frame's axes."""
    gaps = group.difference(starts, ends)
    gaps[:, : group.dim] = (ends - starts)[:, : group.dim]
    return gaps


def _marginal(information: Floats, is_kept: Bools) -> Floats:
    kept, others = information[is_kept], information[~is_kept]
    damped = others[:, ~is_kept] + DAMPING * np.eye(len(others))
    return kept[:, is_kept] - kept[:, ~is_kept] @ regular.solve(damped, others[:, is_kept])
