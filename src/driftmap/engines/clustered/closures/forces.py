"""The arithmetic of pulled closures, at a given map.

Given the landmarks, each end is a small Gaussian. With r the closure's whitened residual, J its Jacobians and
P the ends' spreads, its force is λ = (I + Σ J P Jᵀ)⁻¹ r, where r is taken at the ends as the *other* closures
leave them. Each pose then bears −Jᵀ λ, and the landmarks get the gradient Gᵀ Jᵀ λ through the end's gain G.
That gradient is exact, and comes with no precision, so no density of closures can shrink a variance.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.path.chain import noise_roots
from driftmap.engines.clustered.wire.letters import End
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.graph.belief import Belief
from driftmap.model.arrays import Floats, Ints
from driftmap.model.measurements import Closure


@dataclass(frozen=True)
class Forces:
    """A batch of closures. The second axis, where there is one, is the end: the own pose, then the peer's."""

    residuals: Floats  # (n, dof)
    for_ends: Floats  # (n, 2, dof, dof)
    spreads: Floats  # (n, dof, dof): of the residual, given the landmarks.
    landmarks: Ints  # (n, m), padded by repeating one with no weight.
    for_landmarks: Floats  # (n, dof, m, dim), along the frame's axes.

    @property
    def forces(self) -> Floats:
        return np.linalg.solve(self.spreads, self.residuals[..., None])[..., 0]

    @property
    def gradients(self) -> Floats:
        """On each of `landmarks`."""
        return np.einsum("nr,nrmd->nmd", self.forces, self.for_landmarks)

    @property
    def misfits(self) -> Floats:
        return (self.residuals * self.forces).sum(axis=1)

    @property
    def yields(self) -> Floats:
        """How far the ends give way to the closure, as a share of its residual."""
        return np.linalg.eigvalsh(self.spreads)[:, -1] - 1

    def map_spread(self, index: int, belief: Belief) -> Floats:
        """What the map's own uncertainty adds to one closure's `spreads`."""
        ids, places = np.unique(self.landmarks[index], return_inverse=True)
        slope = np.einsum("rmd,mk->rkd", self.for_landmarks[index], np.eye(len(ids))[places])
        slope = slope.reshape(len(slope), -1)
        return slope @ belief.covariance(ids.tolist()) @ slope.T


def evaluate(
    group: Group,
    closures: Sequence[Closure],
    ends: Sequence[End],
    shifts: Floats,
    positions: Callable[[Ints], Floats],
) -> Forces:
    """`ends` and `shifts` hold two for each closure in turn."""
    count, dim, dof = len(closures), group.dim, group.dof
    width = max(len(end.landmarks) for end in ends)
    ids, weights = np.empty((2 * count, width), dtype=np.int64), np.zeros((2 * count, width, 1))
    stated, gains = np.zeros((2 * count, width, dim)), np.zeros((2 * count, dof, width, dim))
    for i, end in enumerate(ends):
        used = len(end.landmarks)
        ids[i], ids[i, :used], weights[i, :used] = end.landmarks[0], end.landmarks, 1 / used
        stated[i, :used], gains[i, :, :used] = end.points, end.gain.reshape(dof, used, dim)
    points = positions(ids.ravel()).reshape(stated.shape)
    poses = aligned(group, stated, points, weights)
    for _ in range(3):
        seen = group.to_local(poses[:, None], points)
        poses = group.retract(poses, np.einsum("nrmd,nmd->nr", gains, seen - stated))
    # Where the map differs from the stated points, the pose follows them only to first order. Its true slope
    # keeps the pull free of any net force.
    following = np.einsum("nrmd,nmdc->nrc", gains, group.generators(group.to_local(poses[:, None], points)))
    slopes = np.einsum("nrs,nsmd,ned->nrme", np.linalg.pinv(following), gains, group.rotation(poses))

    measured = group.normalised(np.array([closure.value for closure in closures]))
    roots = noise_roots(closures, dof)
    residuals, *jacobians = group.pose_residual(poses[0::2], poses[1::2], measured)
    for_ends = roots[:, None] @ np.stack(jacobians, axis=1)
    residuals = times(roots, residuals) + times(for_ends, shifts.reshape(count, 2, dof)).sum(axis=1)
    own_spreads = np.array([end.spread for end in ends]).reshape(count, 2, dof, dof)
    spreads = np.eye(dof) + (for_ends @ own_spreads @ for_ends.mT).sum(axis=1)
    for_landmarks = np.einsum("nerc,necmd->nremd", for_ends, slopes.reshape(count, 2, dof, width, dim))
    return Forces(
        residuals, for_ends, spreads, ids.reshape(count, -1), for_landmarks.reshape(count, dof, -1, dim)
    )


def aligned(group: Group, stated: Floats, points: Floats, weights: Floats) -> Floats:
    """The poses that best carry the stated points onto the map's (Kabsch's method)."""
    stated_centre, centre = (weights * stated).sum(axis=1), (weights * points).sum(axis=1)
    left, _, right = np.linalg.svd(
        (weights * (points - centre[:, None])).mT @ (stated - stated_centre[:, None])
    )
    left[..., -1] *= np.sign(np.linalg.det(left @ right))[:, None]
    rotation = left @ right
    return group.pose_of(rotation, centre - times(rotation, stated_centre))
