"""Widens first-order error bars into ones that hold the truth.

A heading error θ that moves a point sideways by e also pulls it back along the lever, by about ½ θ × e. The
first-order covariance Σ knows nothing of that, and at the end of a long straight tunnel it is far larger than
the error that Σ allows along the tunnel. With σθ² the variance of the heading near the point, the term

    BEND · σθ² · (trace(Σ) · I − Σ)

adds that variance across each of Σ's axes. It is never negative in any direction, and needs no lever.
"""

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.solution import Solution
from driftmap.graph.tools.kernel import bare
from driftmap.graph.tools.lanes import at
from driftmap.graph.tools.neighbours import Neighbours
from driftmap.graph.tools.ragged import runs
from driftmap.model.arrays import Floats, Ints

MARGIN = 1.05  # In sigma. It covers rounded messages and linearisation points that differ from the batch's.
# ½ θ e has a mean square of ¾ σθ² σe² when θ and e move as one, but a chi-square's long tail. For the ellipse
# to keep 95% of that tail takes 1.71 in 2D.
BEND = 1.75
MOST_TURN_RAD2 = 1.0  # Beyond this the heading is unknown, and the error is no larger for it.
NEIGHBOURS = 2
FORGIVEN_RAD, PER_STALE_RAD = 0.05, 4.0  # See `staleness`.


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


def staleness(solution: Solution) -> float:
    """A factor on every sigma, for as long as the map bends a piece far from where it was linearised.

    Such a piece is wrong at second order, which moves the map and turns its ellipses, until its owner sends
    it again. A single step is exact at any shape, and has no target.
    """
    problem = solution.problem
    factors = problem.term_factor[problem.pose_terms]
    paths = (problem.of_kind(Kind.PATH) & ~problem.folded & (solution.weights > 0))[problem.claim_of[factors]]
    turns_rad = np.linalg.norm(solution.chart.bent_d[: len(factors), problem.group.dim :], axis=1)
    bent = np.flatnonzero(paths & (turns_rad > FORGIVEN_RAD))
    stale_rad = [turns_rad[i] for i in bent if problem.target[runs(problem.row_start, factors[[i]])].any()]
    return float(1 + PER_STALE_RAD * (max(stale_rad, default=FORGIVEN_RAD) - FORGIVEN_RAD))


def pose_turns(covariances: Floats, dim: int) -> Floats:
    return np.einsum("nii->n", covariances[:, dim:, dim:])


class LandmarkTurns:
    """The heading variance around one frame's landmarks.

    A landmark has no heading, so it takes that of the line to a near neighbour. Poses would be simpler, but
    robots differ in which poses they have folded away, and must still give the same error bars.
    """

    def __init__(self, solution: Solution, landmarks: Ints, poses: Ints) -> None:
        self._solution, self._landmarks, self._poses = solution, landmarks, poses
        self._dim = solution.problem.group.dim
        self._neighbours = Neighbours(solution.values.take(landmarks, axis=0)[:, : self._dim])

    def near(self, positions: Floats) -> Floats:
        if len(self._landmarks) < 2:
            most = pose_turns(self._solution.marginals(self._poses), self._dim).max(initial=0.0)
            return np.full(len(positions), most)
        count = min(NEIGHBOURS, len(self._landmarks) - 1)
        nearest = self._landmarks[self._neighbours.nearest(positions, count + 1)]
        pairs = np.column_stack([np.tile(nearest[:, 0], count), nearest[:, 1:].T.ravel()])
        turning = np.empty((count, len(positions)))
        _turning(self._solution.values, pairs, self._solution.gap_covariances(pairs), turning.ravel())
        return turning.min(axis=0)


@bare
def _turning(values: Floats, pairs: Ints, spreads: Floats, out: Floats) -> None:
    """The variance of the heading of the line between each pair, given that of the vector between them."""
    dim = spreads.shape[1]
    for n in range(len(out)):
        a, b = at(values, pairs[n, 0] * values.shape[1]), at(values, pairs[n, 1] * values.shape[1])
        spread, square, along, trace = at(spreads, n * dim * dim), 1e-12, 0.0, 0.0
        for i in range(dim):
            square, trace = square + (a[i] - b[i]) ** 2, trace + spread[i * dim + i]
            for j in range(dim):
                along += (a[i] - b[i]) * spread[i * dim + j] * (a[j] - b[j])
        # What a line's ends stray along it, they also stray across it without any turn of the tunnel.
        out[n] = max(trace - dim * along / square, 0.0) / square
