"""How many times the stated variance the data show."""

from math import sqrt

import numpy as np
from scipy.special import chdtri

from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Bools, Floats
from driftmap.outliers.gating.state import State

SURE_SIGMAS = 3.0
FEWEST_TESTS = 5
# A wider gate lets in false claims, whose residuals would widen it again. So beyond the first limit it widens
# only if all the tests together, passed or failed, have the shape of one χ² distribution.
MAX_SCALE, MAX_SCALE_IF_GAUSSIAN = 4.0, 100.0
SHAPE_SLACK = 1.6


def overall_scale(solution: Solution) -> float:
    return surely(*overall_fit(solution))


def overall_fit(solution: Solution) -> tuple[float, int]:
    """The χ² of every residual that is in, and its degrees of freedom."""
    problem, counted = solution.problem, solution.inside
    misfit, redundancy = _private(solution)
    # A sum doesn't say how well it fits. So its landmarks count as known, which can only lower the estimate.
    unknown = solution.sigma.pattern.slots[solution.sigma.pattern.free] // problem.group.dof
    summed = np.zeros(problem.node_count, dtype=bool)
    summed[problem.end_node[problem.is_table[problem.end_claim] & ~problem.borrowed]] = True
    freedom = int(problem.claim_rows[counted].sum() - (~summed[unknown]).sum()) + redundancy
    return float(solution.chi2[counted].sum()) + misfit, freedom


def gate_scale(state: State) -> tuple[float, float]:
    """The scale for the gate, and an upper bound on that of the typical true claim, which may be below 1.

    Both go by the lowest quarter of the tests, where false claims are fewest.
    """
    # What the pieces' owners eliminated is the one estimate that no decision here can bias.
    private = surely(*_private(state.solution))
    measured = (state.candidates.end >= 0) & ~state.candidates.alone  # Nothing may check one that is alone.
    if (count := (state.on & measured).sum()) < FEWEST_TESTS:
        return private, private
    typical, error = _quantile_scale(state, state.on & measured, 0.25), 1 + SURE_SIGMAS * np.sqrt(2 / count)
    scale = min(typical / error, MAX_SCALE)
    if typical > MAX_SCALE / 2 and (tested := ~state.across & measured).sum() >= 4 * FEWEST_TESTS:
        state.screen_those_out()
        lower, upper = (_quantile_scale(state, tested, share) for share in (0.25, 0.75))
        if lower < MAX_SCALE_IF_GAUSSIAN and upper < SHAPE_SLACK * lower:
            scale = max(scale, lower)
    # Long tails make data less clean than their lowest quarter looks.
    return max(private, scale), max(typical * error, _quantile_scale(state, state.on & measured, 0.95) / 4)


def _private(solution: Solution) -> tuple[float, int]:
    problem, inside = solution.problem, solution.inside
    return float(problem.misfit[inside].sum()), int(problem.redundancy[inside].sum())


def _quantile_scale(state: State, among: Bools, share: float) -> float:
    rows = state.backbone.problem.claim_rows[state.candidates.claim[among]]
    expected: Floats = chdtri(np.arange(1, rows.max() + 1), 1 - share)[rows - 1]
    return float(np.quantile(state.tests.chi2[among] / expected, share, method="lower"))


def surely(squares: float, freedom: int) -> float:
    """The least scale that the squares leave likely, and at least 1."""
    return max(1.0, squares / (freedom + SURE_SIGMAS * sqrt(2 * freedom))) if freedom > 0 else 1.0
