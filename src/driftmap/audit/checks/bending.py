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
    """For each of the batch's covariances, the geometric mean of the sigma ratios that bending makes."""
    dim, size = solution.group.dim, covariances.shape[1]
    poses = covariances if size > dim else nearest_poses(solution, variables, origin)
    # The term goes with the square of the real variance, which may be below the stated.
    turns_rad2 = np.einsum("nii->n", poses[:, dim:, dim:]) * _most_variance(solution) ** 2
    position, bent = covariances[:, :dim, :dim], covariances + _ZERO_VARIANCE * np.eye(size)
    across = np.einsum("nii->n", position)[:, None, None] * np.eye(dim) - position
    plain = np.linalg.slogdet(bent)[1]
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
    dim, dof, poses = solution.group.dim, solution.group.dof, solution.sampled_poses()
    poses = poses[solution.ties.tied(poses, origin)]
    if not len(poses):
        return np.zeros((len(landmarks), dof, dof))
    nearest = KDTree(solution.state[poses, :dim]).query(solution.state[landmarks, :dim])[1]
    return solution.covariances(poses, origin)[nearest]
