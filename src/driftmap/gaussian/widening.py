"""Widens first-order error bars into ones that hold the truth.

A heading error θ that moves a point sideways by e also pulls it back along the lever, by about ½ θ × e. The
first-order covariance Σ knows nothing of that, and at the end of a long straight tunnel it is far larger than
the error that Σ allows along the tunnel. With σθ² the variance of the heading near the point, the term

    BEND · σθ² · (trace(Σ) · I − Σ)

adds that variance across each of Σ's axes. It is never negative in any direction, and needs no lever.
"""

from collections.abc import Iterable
from functools import reduce

import numpy as np

from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.solution import Marginals
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Bools, Floats, Ints

MARGIN = 1.05  # In sigma. It covers rounded messages and linearisation points that differ from the batch's.
SPARE = 1 - MARGIN**-2  # The share of a variance that the margin puts back.
# ½ θ e has a mean square of ¾ σθ² σe² when θ and e move as one, but a chi-square's long tail. For the ellipse
# to keep 95% of that tail takes 1.71 in 2D.
BEND = 1.75
MOST_TURN_RAD2 = 1.0  # Beyond this the heading is unknown, and the error is no larger for it.
# The variance of an axis that nothing measures. Rounding spoils its correlations, so it has its own margin.
_UNMEASURED = 1e8
NEIGHBOURS = 2
_SKEW = np.array([0.8, 0.48, 0.36])  # A direction that no surveyed tunnel is square to.


def widened(covariances: Floats, turn_rad2: Floats, noise_scale: float, dim: int) -> Floats:
    """Marginals that start with `dim` position coordinates, given the plain heading variance at each."""
    out = covariances * noise_scale**2
    position = out[:, :dim, :dim]
    turned = np.einsum("nii->n", position)[:, None, None] * np.eye(dim) - position
    position += BEND * np.minimum(turn_rad2 * noise_scale**2, MOST_TURN_RAD2)[:, None, None] * turned
    variances = np.einsum("nii->ni", out)  # A view.
    variances[variances > _UNMEASURED] *= MARGIN**2
    return out * MARGIN**2


def across(covariance: Floats, starts: Ints, dim: int) -> Floats:
    """trace(Σ) · I − Σᵀ for each pair of positions: the covariance of their errors turned a quarter turn."""
    rows = (starts[:, None] + np.arange(dim)).ravel()
    pairs = covariance[np.ix_(rows, rows)].reshape(len(starts), dim, len(starts), dim)
    turned = np.einsum("icjc,ab->iajb", pairs, np.eye(dim)) - pairs.transpose(0, 3, 2, 1)
    out = np.zeros_like(covariance)
    out[np.ix_(rows, rows)] = turned.reshape(len(rows), len(rows))
    return out


def positive(matrices: Floats) -> Floats:
    """Symmetric matrices without their negative parts."""
    values, axes = np.linalg.eigh(matrices)
    return np.asarray(axes * values.clip(0)[..., None, :] @ axes.mT)


def widest(covariances: Iterable[Floats]) -> Floats:
    """Covariances that hold them all."""
    return reduce(lambda one, other: one + positive(other - one), covariances)


def pose_turns(covariances: Floats, dim: int) -> Floats:
    return np.einsum("nii->n", covariances[:, dim:, dim:])


class LandmarkTurns:
    """The heading variance around one frame's landmarks.

    A landmark has no heading, so it takes that of the line to a near neighbour. Most have no pose near them.
    One that only surveys hold is on no lever, and has no turn. The marginals cover the `moves`, by slot.
    """

    def __init__(
        self,
        marginals: Marginals,
        values: Floats,
        landmarks: Ints,
        poses: Ints,
        is_sighted: Bools,
        moves: Floats,
    ) -> None:
        self._is_sighted = is_sighted
        self._moves = moves.reshape(-1, marginals.group.dof)[landmarks, : marginals.group.dim]
        self._marginals, self._landmarks, self._poses, self._dim = (
            marginals,
            landmarks,
            poses,
            marginals.group.dim,
        )
        self._points = values.take(landmarks, axis=0)[:, : self._dim].copy()
        self._skew = _SKEW[: self._dim] / np.linalg.norm(_SKEW[: self._dim])
        self._order = np.argsort(self._points @ self._skew)

    def near(self, positions: Floats) -> Floats:
        if len(self._landmarks) < 2:
            most = pose_turns(self._marginals.of_poses(self._poses), self._dim).max(initial=0.0)
            return np.full(len(positions), most)
        count = min(NEIGHBOURS, len(self._landmarks) - 1)
        ordered, positions = self._points.take(self._order, 0), np.ascontiguousarray(positions)
        along, own = ordered @ self._skew, positions @ self._skew
        nearest = self._order[_nearest(ordered, along, positions, own, count + 1)]
        one, other = np.tile(nearest[:, 0], count), nearest[:, 1:].T.ravel()
        covariances = self._marginals.of_gaps(self._landmarks[one], self._landmarks[other])
        if self._moves.any():  # A line that a wrong scale stretches strays no further across for that.
            lines, moves = self._points[one] - self._points[other], self._moves[one] - self._moves[other]
            along = (lines * moves).sum(axis=1) / (np.square(lines).sum(axis=1) + TINY)
            turned = moves - along[:, None] * lines
            covariances += turned[:, None] * turned[..., None] - moves[:, None] * moves[..., None]
        turns = _turning(self._points, one, other, covariances).reshape(count, -1).min(axis=0)
        is_at_it = (self._points[nearest[:, 0]] == positions).all(axis=1)
        return np.where(is_at_it & ~self._is_sighted[nearest[:, 0]], 0.0, turns)


@kernel
def _nearest(points: Floats, along: Floats, positions: Floats, own: Floats, count: int) -> Ints:
    """The points nearest to each position, nearest first. They are in order `along` a line, as each is `own`.

    A mine's landmarks lie along tunnels, so few are as near along that line as the nearest are in space.
    """
    nearest, squares = np.zeros((len(positions), count), np.int64), np.empty(count)
    for n in range(len(positions)):
        low, high = 0, len(along)
        while low < high:
            middle = (low + high) >> 1
            low, high = (middle + 1, high) if along[middle] < own[n] else (low, middle)
        for k in range(count):
            squares[k] = np.inf
        high, low, last = low, low - 1, count - 1
        while low >= 0 or high < len(along):
            for side in range(2):
                at = high if side else low
                if not 0 <= at < len(along):
                    continue
                if not (along[at] - own[n]) ** 2 < squares[last]:
                    low, high = (low, len(along)) if side else (-1, high)
                    continue
                square, k = 0.0, last
                for axis in range(points.shape[1]):
                    square += (points[at, axis] - positions[n, axis]) ** 2
                if square < squares[last]:
                    while k and square < squares[k - 1]:
                        squares[k], nearest[n, k], k = squares[k - 1], nearest[n, k - 1], k - 1
                    squares[k], nearest[n, k] = square, at
            low, high = low - 1, high + 1
    return nearest


@kernel
def _turning(points: Floats, one: Ints, other: Ints, covariances: Floats) -> Floats:
    """The variance of the heading of each line, given the covariance of the vector between its ends."""
    turning, dim = np.empty(len(one)), points.shape[1]
    for n in range(len(one)):
        square, along, trace = 1e-12, 0.0, 0.0
        for i in range(dim):
            gap = points[one[n], i] - points[other[n], i]
            square, trace = square + gap * gap, trace + covariances[n, i, i]
            for j in range(dim):
                along += gap * covariances[n, i, j] * (points[one[n], j] - points[other[n], j])
        # What a line's ends stray along it, they also stray across it without any turn of the tunnel.
        turning[n] = max(trace - dim * along / square, 0.0) / square
    return turning
