"""The test of one claim against everything else that is in.

With r its whitened residual and P = J Σ Jᵀ, the test is rᵀ (I + P)⁻¹ r while the claim is out, and
rᵀ (I − P)⁻¹ r while it is in. To first order these are one number: twice the cost that the claim adds, which
for a true claim is χ² with as many degrees of freedom as it has rows, however far the map has drifted.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_matrix
from scipy.special import chdtri

from driftmap.graph.factor import Kind
from driftmap.graph.linearising.linear import evaluate
from driftmap.graph.solution import Solution
from driftmap.graph.tools.small import whitened_squares
from driftmap.model.arrays import Bools, Floats, Ints

FALSE_ALARM = 1e-6  # The share of true claims that fail. A clean graph should lose none.
# Real odometry has longer tails than a Gaussian. So where the strain falls on the paths, and not on the claim
# itself, up to ten sigmas of it are borne: by a tie, and by a closure so precise that a false one
# would still hardly pass.
MOST_STRAIN = 100.0
PRECISE_RAD, PRECISE_M = 0.025, 0.005
DRAWS = 48  # Enough to know a variance within a factor of two.
ROUNDING_M, ROUNDING = 1e-7, 1e-4  # How well a residual is known: in metres, and as a share of the last step.


class Tests(NamedTuple):
    """The same whether a claim is in or out."""

    strain: Floats  # Twice the cost that the claim adds.
    own: Floats  # The part of that which is its own squared residual, once it is in.
    volume: Floats  # The logarithm of its gate's volume, over that of its own noise.


def limit(rows: Ints | int) -> Floats:
    """The largest test that passes, for data as noisy as stated."""
    return chdtri(np.arange(1, np.max(rows, initial=1) + 1), FALSE_ALARM)[np.maximum(rows, 1) - 1]


def surprise(residual: Floats, covariance: Floats) -> Tests:
    """rᵀ S⁻¹ r, |S⁻¹ r|² and the logarithm of √det S."""
    if not len(residual):
        return Tests(np.empty(0), np.empty(0), np.empty(0))
    ridge = 1e-13 * np.diagonal(covariance, axis1=1, axis2=2) + 1e-30
    covariance = covariance + ridge[:, :, None] * np.eye(residual.shape[1])
    left = np.linalg.solve(covariance, residual[:, :, None])[:, :, 0]
    strain = np.einsum("ni,ni->n", residual, left)
    volume = np.linalg.slogdet(covariance)[1] / 2
    return Tests(np.where(strain >= 0, strain, np.inf), np.einsum("ni,ni->n", left, left), volume)


def while_out(residual: Floats, spread: Floats) -> Tests:
    return surprise(residual, spread + np.eye(residual.shape[1]))


class Gate:
    """Makes tests at the optimum of a solution's linear model without its pulls.

    So a solve needn't have converged, and a stale pull can't sway a decision that its own value rests on.
    """

    def __init__(self, solution: Solution) -> None:
        problem, self.solution = solution.problem, solution
        pulls, pulled = problem.of_kind(Kind.PULL), np.zeros((len(solution.values), problem.group.dof))
        weights, factors = solution.weights[problem.claim_of], np.flatnonzero(pulls[problem.claim_of])
        evaluate(problem.layout, solution.chart, weights, pulled, factors)
        gradient = solution.gradient - pulled.ravel()[solution.pattern.slot]
        self.step = -solution.solved(gradient).ravel()
        gain = self.step[solution.pattern.slot] @ gradient
        self.cost = float(solution.chi2[(solution.weights > 0) & ~pulls].sum() + gain)  # Doubled.
        self.precision_m = ROUNDING_M + ROUNDING * float(np.abs(self.step).max())

    def linear(self, claims: Ints) -> tuple[csr_matrix, Floats]:
        """The claims' stacked whitened Jacobian and residual."""
        jacobian, residual = self.solution.sparse_jacobian(claims)
        return jacobian, residual + jacobian @ self.step

    def innovations(self, claims: Ints) -> tuple[Floats, Floats]:
        """Each claim's r and P, padded with zeros."""
        residual, spread = self.solution.innovations(claims)
        residual[padding(self.solution.problem.claim_rows[claims])] = self.linear(claims)[1]
        return residual, spread

    def rough_innovations(self, claims: Ints, draws: Floats) -> tuple[Floats, Floats]:
        """The same from draws of the belief, at a cost per claim that doesn't grow with the graph."""
        (jacobian, stacked), used = self.linear(claims), padding(self.solution.problem.claim_rows[claims])
        residual, moves = np.zeros(used.shape), np.zeros((*used.shape, DRAWS))
        residual[used], moves[used] = stacked, jacobian @ draws.reshape(-1, DRAWS)
        return residual, covariance_of(moves)

    def while_in(self, claims: Ints, stiffness: Floats) -> Tests:
        residual, spread = self.innovations(claims)
        strain, volume = self.strains(residual, spread, stiffness)
        return Tests(strain, np.einsum("ni,ni->n", residual, residual), volume)

    def strains(self, residual: Floats, spread: Floats, stiffness: Floats) -> tuple[Floats, Floats]:
        """rᵀ (I − P)⁻¹ r and the logarithm of 1 / √det (I − P)."""
        rest = np.eye(residual.shape[1]) - spread
        strain, volume = whitened_squares(rest, self._rounding(stiffness), residual)
        if len(odd := np.flatnonzero(np.isnan(strain))):
            variance, axes = self.unexplained(spread[odd], stiffness[odd])
            strain[odd] = (np.einsum("nij,ni->nj", axes, residual[odd]) ** 2 / variance).sum(axis=1)
            volume[odd] = np.log(variance).sum(axis=1) / 2
        return strain, -volume

    def _rounding(self, stiffness: Floats) -> Floats:
        return (self.precision_m * stiffness) ** 2 + 1e-9

    def unexplained(self, spread: Floats, stiffness: Floats) -> tuple[Floats, Floats]:
        """The eigenvalues and axes of I − P.

        Along an axis that only the claim holds, both its residual and this variance are rounding noise.
        """
        held, axes = np.linalg.eigh(spread)
        return np.abs(1 - held) + self._rounding(stiffness[..., None]), axes


def padding(rows: Ints) -> Bools:
    """Which entries are real, when claims with that many rows are padded to one width."""
    return np.arange(rows.max()) < rows[:, None]


def draws_from(solution: Solution) -> Floats:
    """(nodes, dof, DRAWS) errors with the belief's covariance: the same ones for the same solution."""
    normal = np.random.default_rng(0).standard_normal((solution.unknowns, DRAWS))
    return solution.samples(normal)


def covariance_of(draws: Floats) -> Floats:
    return draws @ draws.swapaxes(-1, -2) / DRAWS
