"""How much wider than first order the true errors are, where the heading is loose.

A heading error θ that moves a point sideways by e also pulls it back along the lever by ½ θ e. If the two
move as one, that has a mean square of ¾ σθ² σe², which a first-order covariance leaves out. An answer that
allows for it is not inflated. This goes by the batch solution alone, and by nothing that an answer says.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.special import chdtri

from driftmap.audit.solving.solution import Posterior
from driftmap.model.arrays import Floats, Ints

_MEAN_SQUARE = 0.75
_ZERO_VARIANCE = 1e-18
_UNLIKELY = 1e-3


def bent_ratios(solution: Posterior, variables: Ints, origin: int, covariances: Floats) -> Floats:
    """For each of the batch's covariances, the geometric mean of the sigma ratios that bending makes.

    That includes what the sensors' calibration needs, and the bending of that.
    """
    dim, size = solution.group.dim, covariances.shape[1]
    hosts = variables if size > dim else _nearest(solution, variables, origin)
    poses = covariances if size > dim else solution.covariances(hosts, origin)
    # The term goes with the square of the real variance, which may be below the stated.
    turns_rad2 = np.einsum("nii->n", poses[:, dim:, dim:]) * _most_variance(solution) ** 2
    turns_rad2 += np.einsum("nii->n", solution.miscalibration(hosts, origin)[:, dim:, dim:])
    bent = covariances + _ZERO_VARIANCE * np.eye(size)
    plain = np.linalg.slogdet(bent)[1]
    bent += solution.miscalibration(variables, origin)[:, :size, :size]
    position = bent[:, :dim, :dim]
    across = np.einsum("nii->n", position)[:, None, None] * np.eye(dim) - position
    bent[:, :dim, :dim] += _MEAN_SQUARE * np.minimum(turns_rad2, 1.0)[:, None, None] * across
    return np.exp((np.linalg.slogdet(bent)[1] - plain) / (2 * size))


def _most_variance(solution: Posterior) -> float:
    """Of headings, over the stated: twice the pooled fit, or more if it may be that low by chance."""
    group = solution.group
    turns = solution.redundancy * (group.dof - group.dim) / group.dof
    if turns < 1:
        return 1.0
    return min(1.0, solution.fit * max(2.0, turns / float(chdtri(turns, 1 - _UNLIKELY))))


def nearest_poses(solution: Posterior, landmarks: Ints, origin: int) -> Floats:
    """A landmark has no heading, so it takes the covariance of the nearest among a sample of poses."""
    poses, which = np.unique(_nearest(solution, landmarks, origin), return_inverse=True)
    return solution.covariances(poses, origin)[which]


def _nearest(solution: Posterior, landmarks: Ints, origin: int) -> Ints:
    dim, poses = solution.group.dim, solution.sampled_poses()
    poses = poses[solution.ties.tied(poses, origin)]
    if not len(poses):
        return np.full(len(landmarks), origin)
    nearest = KDTree(solution.state[poses, :dim]).query(solution.state[landmarks, :dim])[1]
    return poses[nearest]
