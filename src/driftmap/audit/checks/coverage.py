"""Whether honest error bars could have missed the truth as badly as an answer's do.

One run's errors are correlated, so its share of true positions inside their ellipses may honestly be
anything. Two tests allow for that, each with half of the false alarms.

The first needs only the answer. Each ellipse drawn to miss with chance p does so with chance p at most, and
so by Markov's inequality a share s of them miss together with chance p / s at most, whatever the correlation.
A few shares are tried, from a single estimate to half of them, and their chances are added.

The second is for an answer whose coverage is poor, but no more so than one unlucky error could explain. It
asks whether it was luck: by the joint χ² of some true positions, under the batch's covariance between them.
"""

import numpy as np
from scipy.special import chdtrc

from driftmap.audit.checks.bending import nearest_poses
from driftmap.audit.solving.solution import Solution
from driftmap.model.arrays import Floats, Ints

FALSE_ALARM = 1e-5  # For a whole run.
_SHARES = np.array([0.0, 0.01, 0.1, 0.5])
# A false sighting, step or closure that nothing contradicts misplaces what only it has seen.
_EXCUSED_SHARE = 0.01
_ROUNDING_M = 1e-3
POOR = 0.9  # Of true positions inside their 95% ellipses.
_JOINED = 40
_BENDS_TOGETHER = 16  # Errors from bending are not independent, so the joint test allows more for each.


def lenient_squares(errors: Floats, covariances: Floats, turns_rad2: Floats) -> Floats:
    """Squared Mahalanobis distances, with tails no heavier than χ² even where the heading is loose.

    There a sideways error e comes with one of up to θ·e along the lever, which is far from Gaussian.
    """
    slack_m2 = _ROUNDING_M**2 + turns_rad2 * np.square(errors).sum(axis=1)
    wider = covariances + slack_m2[:, None, None] * np.eye(errors.shape[1])
    return np.einsum("ni,ni->n", errors, np.linalg.solve(wider, errors[:, :, None])[:, :, 0])


def beyond(errors: Floats, levels_m: Floats) -> Floats:
    """The part of each error that its protection level leaves unexplained."""
    return errors * (1 - levels_m / np.linalg.norm(errors, axis=1).clip(_ROUNDING_M)).clip(0.0)[:, None]


def chances_of(squares: Floats, dim: int) -> list[float]:
    """For each share, the most chance that honest error bars have of missing so far in so many places."""
    if not len(squares):
        return []
    counts = np.maximum(np.ceil(_SHARES * len(squares)), 1).astype(np.int64)
    return (chdtrc(dim, np.sort(squares)[-counts]) * len(squares) / counts).tolist()


def chance_of(chances: list[float], keeps_false: bool) -> float:
    """The same for all the shares together."""
    tried = [
        c for c, share in zip(chances, _SHARES, strict=False) if share > _EXCUSED_SHARE or not keeps_false
    ]
    return min([1.0, *(chance * len(_SHARES) for chance in tried)])


def joint_chance(solution: Solution, variables: Ints, origins: Ints, true: Floats, widening: float) -> float:
    """That errors drawn from the batch's covariance, with sigmas so many times as wide, are as far out.

    Each true position is in the frame of its origin, and is NaN if it is not known there.
    """
    dim = solution.group.dim
    rows = np.flatnonzero(solution.ties.tied(variables, origins) & np.isfinite(true).all(axis=1))
    if not len(rows := rows[:: 1 + len(rows) // _JOINED]):
        return 1.0
    places = [(variables[[n]], int(origins[n])) for n in rows]
    errors = np.vstack([solution.means(*place)[:, :dim] for place in places]) - true[rows]
    positions = [f for place in places for f in solution.coordinates(*place)[:dim]]
    turns_rad2 = np.array([nearest_poses(solution, *place)[0, dim:, dim:].trace() for place in places])
    slack_m2 = _ROUNDING_M**2 + _BENDS_TOGETHER * turns_rad2 * np.square(errors).sum(axis=1)
    covariance = (solution.bound_of(positions) + np.diag(np.repeat(slack_m2, dim))) * widening**2
    return float(chdtrc(errors.size, errors.ravel() @ np.linalg.solve(covariance, errors.ravel())))
