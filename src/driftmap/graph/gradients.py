"""The gradients of single factors, in plain NumPy. The solver has kernels for whole problems."""

from collections.abc import Iterable

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import Factor, PoseKey
from driftmap.model.arrays import Floats, Ints


def linearised(group: Group, factor: Factor, poses: Floats, points: Floats) -> tuple[Floats, Floats]:
    """A factor's coordinates, and their slopes by its anchor, its pose and its landmarks. It isn't polar.

    `poses` are the values of the anchor and of any other pose, and `points` those of the landmarks.
    """
    dof, dim = group.dof, group.dim
    offsets, for_anchor, _ = group.point_residual(poses[0], points, factor.landmark_values)
    at = dof * len(factor.poses)
    offsets, slopes = offsets.ravel(), np.zeros((at + offsets.size, dof + at + offsets.size))
    slopes[at:, :dof] = for_anchor.reshape(-1, dof)
    rows = np.arange(at, len(slopes)).reshape(-1, dim)
    slopes[rows[:, :, None], dof + rows[:, None]] = group.rotation(poses[0]).T
    if factor.poses:
        offset, *both = group.pose_residual(poses[0], poses[1], factor.pose_values[0])
        offsets, slopes[:at, : dof + at] = np.append(offset, offsets), np.hstack(both)
    return offsets, slopes


def gradient_at(factor: Factor, offsets: Floats) -> Floats:
    """Of the factor's cost, by its own coordinates."""
    gradient = factor.root.T @ (factor.root @ offsets - factor.target)
    return gradient if factor.pull is None else gradient + factor.pull


def pull_factor(group: Group, anchor: PoseKey, landmarks: Ints, gradient: Floats) -> Factor:
    """A cost that is linear in the landmarks. It has the same slope about any point, so it states none."""
    no_poses, no_rows = np.empty((0, group.size)), np.empty((0, gradient.size))
    ids, points = tuple(landmarks.tolist()), np.zeros((len(landmarks), group.dim))
    return Factor(anchor, (), no_poses, ids, points, no_rows, np.empty(0), gradient.ravel())


def summed_by_landmark(pulls: Iterable[tuple[Ints, Floats]]) -> tuple[Ints, Floats]:
    """Each pull is some landmarks and a gradient on each, along the same axes. The sum's landmarks ascend."""
    landmarks, gradients = map(np.concatenate, zip(*pulls, strict=True))
    ids, places = np.unique(landmarks, return_inverse=True)
    total = np.zeros((len(ids), gradients.shape[1]))
    np.add.at(total, places, gradients)
    return ids, total
