"""Widens first-order error bars into ones that hold the truth.

A heading error θ that moves a point sideways by e also pulls it back along the lever, by about ½ θ × e. The
first-order covariance Σ knows nothing of that, and at the end of a long straight tunnel it is far larger than
the error that Σ allows along the tunnel. With σθ² the variance of the heading near the point, the term

    BEND · σθ² · (trace(Σ) · I − Σ)

adds that variance across each of Σ's axes. It is never negative in any direction, and needs no lever.
"""

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.solution import Marginals
from driftmap.model.arrays import Floats, Ints

MARGIN = 1.05  # In sigma. It covers rounded messages and linearisation points that differ from the batch's.
# ½ θ e has a mean square of ¾ σθ² σe² when θ and e move as one, but a chi-square's long tail. For the ellipse
# to keep 95% of that tail takes 1.71 in 2D.
BEND = 1.75
MOST_TURN_RAD2 = 1.0  # Beyond this the heading is unknown, and the error is no larger for it.
NEIGHBOURS = 2


def widened(
    covariances: Floats, turn_rad2: Floats, noise_scale: float, dim: int, quietness: float = 1.0
) -> Floats:
    """Marginals that start with `dim` position coordinates, given the plain heading variance at each."""
    out = covariances * noise_scale**2
    position = out[:, :dim, :dim]
    across = np.einsum("nii->n", position)[:, None, None] * np.eye(dim) - position
    bend = BEND * quietness**2  # It goes with the square of the true variance, which may be below the stated.
    position += bend * np.minimum(turn_rad2 * noise_scale**2, MOST_TURN_RAD2)[:, None, None] * across
    return out * MARGIN**2


def pose_turns(covariances: Floats, dim: int) -> Floats:
    return np.einsum("nii->n", covariances[:, dim:, dim:])


class LandmarkTurns:
    """The heading variance around one frame's landmarks.

    A landmark has no heading, so it takes that of the line to a near neighbour. Most have no pose near them.
    """

    def __init__(self, marginals: Marginals, values: Floats, landmarks: Ints, poses: Ints) -> None:
        self._marginals, self._landmarks, self._poses, self._dim = (
            marginals,
            landmarks,
            poses,
            marginals.group.dim,
        )
        self._points = values.take(landmarks, axis=0)[:, : self._dim].copy()
        self._tree = KDTree(self._points, balanced_tree=False, compact_nodes=False)

    def near(self, positions: Floats) -> Floats:
        if len(self._landmarks) < 2:
            most = pose_turns(self._marginals.of_poses(self._poses), self._dim).max(initial=0.0)
            return np.full(len(positions), most)
        count = min(NEIGHBOURS, len(self._landmarks) - 1)
        nearest = self._tree.query(positions, count + 1)[1]
        one, other = np.tile(nearest[:, 0], count), nearest[:, 1:].T.ravel()
        gap = self._points.take(one, 0) - self._points.take(other, 0)
        covariance = self._marginals.of_gaps(self._landmarks[one], self._landmarks[other])
        square = np.einsum("ni,ni->n", gap, gap) + 1e-12
        along = np.einsum("ni,ni->n", gap, np.einsum("nij,nj->ni", covariance, gap)) / square
        # What a line's ends stray along it, they also stray across it without any turn of the tunnel.
        turning = np.maximum(np.einsum("nii->n", covariance) - self._dim * along, 0.0) / square
        return turning.reshape(count, -1).min(axis=0)
