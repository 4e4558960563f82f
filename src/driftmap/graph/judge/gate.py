"""The test of one claim against everything else that is in.

With r its whitened residual and P = J Σ Jᵀ, the test is rᵀ (I + P)⁻¹ r while the claim is out, and
rᵀ (I − P)⁻¹ r while it is in. To first order these are one number: twice the cost that the claim adds, which
for a true claim is χ² with as many degrees of freedom as it has rows, however far the map has drifted.
"""

import numpy as np
from scipy.special import chdtri

from driftmap.graph.solution import Solution
from driftmap.model.arrays import Floats, Ints

FALSE_ALARM = 1e-6  # The share of true claims that fail. A clean graph should lose none.
DRAWS = 48  # Enough to know a variance within a factor of two.
SURE_SIGMAS = 3.0
MAX_VARIANCE_SCALE = 100.0


def limit(rows: Ints | int) -> Floats:
    """The largest test that passes, for data as noisy as stated."""
    return chdtri(np.arange(1, np.max(rows, initial=1) + 1), FALSE_ALARM)[np.maximum(rows, 1) - 1]


def surprise(residual: Floats, covariance: Floats) -> tuple[Floats, Floats]:
    """rᵀ S⁻¹ r, and the logarithm of the volume √det S."""
    if not len(residual):
        return np.empty(0), np.empty(0)
    ridge = 1e-13 * np.diagonal(covariance, axis1=1, axis2=2) + 1e-30
    covariance = covariance + ridge[:, :, None] * np.eye(residual.shape[1])
    test = np.einsum("ni,ni->n", residual, np.linalg.solve(covariance, residual[:, :, None])[:, :, 0])
    return np.where(test >= 0, test, np.inf), np.linalg.slogdet(covariance)[1] / 2


def while_out(solution: Solution, claims: Ints) -> tuple[Floats, Floats]:
    """The tests of claims that are out, and the logarithm of each gate's volume over the claim's own."""
    residual, spread = solution.innovations(claims)
    return surprise(residual, spread + np.eye(residual.shape[1]))


def roughly_while_out(solution: Solution, claims: Ints, draws: Floats) -> tuple[Floats, Floats]:
    """`while_out` from draws of the belief, at a cost per claim that doesn't grow with the graph."""
    jacobian, stacked = solution.sparse_jacobian(claims)
    rows = solution.problem.claim_rows[claims]
    used = np.arange(rows.max()) < rows[:, None]
    residual, moves = np.zeros(used.shape), np.zeros((*used.shape, DRAWS))
    residual[used], moves[used] = stacked, jacobian @ draws.reshape(-1, DRAWS)
    return surprise(residual, covariance_of(moves) + np.eye(used.shape[1]))


def while_in(solution: Solution, claims: Ints, slack: Floats) -> Floats:
    """The tests of claims that are in. `slack` is how far each whitened residual may be from converged."""
    residual, spread = solution.innovations(claims)
    held, axes = np.linalg.eigh(spread)
    # Along an axis that only the claim itself holds, both the residual and its variance are rounding noise.
    variance = np.abs(1 - held) + slack[:, None] ** 2 + 1e-9
    return (np.einsum("nij,ni->nj", axes, residual) ** 2 / variance).sum(axis=1)


def draws_from(solution: Solution) -> Floats:
    """(nodes, dof, DRAWS) errors with the belief's covariance: the same ones for the same solution."""
    normal = np.random.default_rng(0).standard_normal((DRAWS, solution.unknowns))
    return np.ascontiguousarray(solution.samples(normal).transpose(1, 2, 0))


def covariance_of(draws: Floats) -> Floats:
    return draws @ draws.swapaxes(-1, -2) / DRAWS


def overall_scale(solution: Solution) -> float:
    """How many times the stated variance the residuals surely show. It is never below 1."""
    problem, counted = solution.problem, solution.weights > 0
    squares = (solution.chi2 + problem.misfit)[counted].sum()
    freedom = (problem.claim_rows + problem.redundancy)[counted].sum() - solution.unknowns
    return (
        max(1.0, float(squares / freedom / (1 + SURE_SIGMAS * np.sqrt(2 / freedom)))) if freedom > 0 else 1.0
    )


def typical_scale(tests: Floats, rows: Ints) -> float:
    """The same from the median of some tests, so that a few false claims can't widen their own gate."""
    if len(tests) < 10:
        return 1.0
    medians = chdtri(np.arange(1, rows.max() + 1), 0.5)[rows - 1]
    return max(1.0, float(np.median(tests / medians) / (1 + SURE_SIGMAS * np.sqrt(2 / len(tests)))))
