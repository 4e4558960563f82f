"""Landmarks and own poses together, in their frame or as seen from one of the poses."""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import block_diag

from driftmap.engines.clustered.answers.poses import Poses
from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Key, PoseKey, frame_name
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates, Joint, UnanswerableError, local_frame_name

_LANDMARKS_AT_ONCE = 24


class Joints:
    def __init__(self, group: Group, robot: int, poses: Poses) -> None:
        self._group, self._robot, self._poses = group, robot, poses

    def joint(
        self, belief: Belief, landmarks: Sequence[int], poses: Sequence[int], origin: int | None
    ) -> Joint:
        group, dim, dof = self._group, self._group.dim, self._group.dof
        own = [*poses, *([] if origin is None else [origin])]
        frame, points, means, covariance = self._plain(belief, landmarks, own)
        name, bend = frame_name(frame), self._bend(belief, frame, points, means, covariance)
        if origin is not None:
            name = local_frame_name(self._robot, origin)
            points, for_origin, for_points = group.point_residual(means[-1], points, np.zeros(dim))
            means = group.between(means[-1], means[:-1])
            own_slope = block_diag(*for_points, np.eye(len(poses) * dof))
            slope = np.hstack([own_slope, np.vstack([*for_origin, *-group.adjoint(group.inverse(means))])])
            covariance = slope @ covariance @ slope.T
        turn = block_diag(np.eye(points.size), *group.along_frame_axes(means))
        covariance = turn @ covariance @ turn.T
        starts = np.r_[np.arange(len(points)) * dim, points.size + np.arange(len(means)) * dof]
        covariance += bend * _across(covariance, starts, dim)
        return Joint(name, points, means, belief.inflation * (covariance + covariance.T) / 2)

    def landmarks_from(self, belief: Belief, origin: int, within_m: float) -> Estimates:
        (here,), _ = self._poses.together(belief, np.array([origin]))
        whole, dim = belief.map(), self._group.dim
        near = np.linalg.norm(whole.means - here.means[0, :dim], axis=1) <= within_m
        ids = whole.ids[near & (np.array(whole.frames) == frame_name(here.frame))]
        means, covariances = np.empty((len(ids), dim)), np.empty((len(ids), dim, dim))
        for start in range(0, len(ids), _LANDMARKS_AT_ONCE):
            some = slice(start, start + _LANDMARKS_AT_ONCE)
            joint = self.joint(belief, ids[some].tolist(), [], origin)
            means[some], count = joint.landmark_means, len(joint.landmark_means)
            covariances[some] = np.einsum("iaib->iab", joint.covariance.reshape(count, dim, count, dim))
        return Estimates(ids, [local_frame_name(self._robot, origin)] * len(ids), means, covariances)

    def _bend(self, belief: Belief, frame: PoseKey, points: Floats, poses: Floats, joint: Floats) -> float:
        """The most that the belief widens any of these across its axes, as a share (see `curvature`).

        One share serves them all. Neighbours bend together, and shares that differed would not cancel in
        the difference of two positions.
        """
        dim, dof = self._group.dim, self._group.dof
        blocks = joint[points.size :, points.size :].reshape(len(poses), dof, len(poses), dof)
        round_poses = np.einsum("iaib->iab", blocks).copy()
        round_poses[:, :dim, :dim] = np.eye(dim)
        probes = (points, np.tile(np.eye(dim), (len(points), 1, 1))), (poses, round_poses)
        # Widening a unit ball adds the share once for each other axis.
        most = max(belief.widened(at, ball, frame)[:, 0, 0].max() for at, ball in probes if len(at))
        return float(most / belief.inflation - 1) / (dim - 1)

    def _plain(
        self, belief: Belief, landmarks: Sequence[int], poses: Sequence[int]
    ) -> tuple[PoseKey, Floats, Floats, Floats]:
        """The frame, the landmarks' and poses' means, and their first-order covariance."""
        group, dim, dof = self._group, self._group.dim, self._group.dof
        distinct, repeats = np.unique(np.array(poses, dtype=np.int64), return_inverse=True)
        parts, noise = self._poses.together(belief, distinct)
        points = belief.landmarks(landmarks)
        frames = {belief.frame_of(landmark) for landmark in landmarks} | {part.frame for part in parts}
        if len(frames) != 1:
            names = " and ".join(sorted(frame_name(frame) for frame in frames if frame))
            raise UnanswerableError(f"the evidence doesn't tie these together: they lie in frames {names}")
        keys: list[Key] = list(dict.fromkeys([*(key for part in parts for key in part.keys), *landmarks]))
        sizes = [dof if isinstance(key, tuple) else dim for key in keys]
        picks = dict(zip(keys, np.split(np.eye(sum(sizes)), np.cumsum(sizes)[:-1]), strict=True))
        for_poses = [part.slopes @ np.vstack([picks[key] for key in part.keys]) for part in parts]
        for_poses = [pose for slopes in for_poses for pose in slopes]
        slope = np.vstack([*(picks[landmark] for landmark in landmarks), *(for_poses[i] for i in repeats)])
        covariance = slope @ belief.covariance(keys) @ slope.T
        rows = (repeats[:, None] * dof + np.arange(dof)).ravel()
        covariance[points.size :, points.size :] += noise[np.ix_(rows, rows)]
        means = np.vstack([np.empty((0, group.size)), *(part.means for part in parts)])[repeats]
        frame = frames.pop()
        assert frame
        return frame, points, means, covariance


def _across(covariance: Floats, starts: Ints, dim: int) -> Floats:
    """trace(Σ) · I − Σᵀ for each pair of positions: the covariance of their errors turned a quarter turn."""
    rows = (starts[:, None] + np.arange(dim)).ravel()
    pairs = covariance[np.ix_(rows, rows)].reshape(len(starts), dim, len(starts), dim)
    turned = np.einsum("icjc,ab->iajb", pairs, np.eye(dim)) - pairs.transpose(0, 3, 2, 1)
    across = np.zeros_like(covariance)
    across[np.ix_(rows, rows)] = turned.reshape(len(rows), len(rows))
    return across
