"""Joint answers from marginals. Per-variable propagation knows no correlations, so it reports none."""

import numpy as np
from scipy.linalg import block_diag

from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates, Joint


def independent(frame: str, landmarks: Estimates, poses: Estimates) -> Joint:
    return Joint(frame, landmarks.means, poses.means, block_diag(*landmarks.covariances, *poses.covariances))


def seen_from(group: Group, frame: str, origin: Estimates, landmarks: Estimates, poses: Estimates) -> Joint:
    """The same things in the frame of the one pose in `origin`, whose error they then all share."""
    here = origin.means[0]
    back = group.along_frame_axes(here).T
    points = group.to_local(here, landmarks.means.reshape(-1, group.dim))
    others = group.between(here, poses.means.reshape(-1, group.size))
    for_poses = -group.along_frame_axes(others) @ group.adjoint(group.inverse(others))
    itself = poses.ids == origin.ids[0]
    for_poses[itself] = 0
    shared: Floats = np.concatenate([*-group.generators(points), *for_poses]) @ back
    turn = back[: group.dim, : group.dim]
    pose_turn = block_diag(turn, np.eye(group.dof - group.dim))
    own = [turn @ covariance @ turn.T for covariance in landmarks.covariances]
    own += [
        pose_turn @ c @ pose_turn.T * (not same) for c, same in zip(poses.covariances, itself, strict=True)
    ]
    return Joint(frame, points, others, block_diag(*own) + shared @ origin.covariances[0] @ shared.T)
