"""Finds a run of one robot's priors that are all off the same way, as position fixes are beside a portal.

The path bends until each passes its own test. So the run gets one test, for a shift that all of it shares
(see `score_test`). Its ends are looked for where the priors' residuals jump.
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.chi_squared import Tester
from driftmap.outliers.gating.state import State
from driftmap.outliers.gating.strain import LEAST_REDUNDANCY
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA, Ends

_FEWEST = 4  # Priors: a run of two, and as many against it.
_MOST_JUMPS = 8
_JUMP_ALARM = 1e-2


class ShiftedRun(NamedTuple):
    claims: Ints
    chi2: float
    moves: Floats  # By slot, if it gave way.
    is_gross: bool  # Most of its priors would then fail their own tests.


def gross_runs(state: State, scale: float) -> Bools:
    """By candidate."""
    runs = [x.claims for x in shifted_runs(state.backbone.ends, state.solution, scale) if x.is_gross]
    return np.isin(state.candidates.claim, np.concatenate(runs)) if runs else np.zeros_like(state.on)


def shifted_runs(ends: Ends, solution: Solution, scale: float) -> list[ShiftedRun]:
    """The worst of each robot that has one in use."""
    problem, priors = ends.problem, ends.problem.pose_ends
    is_doubtful = solution.inside[: len(problem.claims)] & problem.of_kind(Kind.DOUBTFUL)
    priors = priors[is_doubtful[problem.end_claim[priors]] & (ends.anchor[priors] == 0)]
    if len(priors := priors[np.argsort(problem.end_node[priors], kind="stable")]) < _FEWEST:
        return []
    by_robot = (
        priors[own] for own in batches(ends.robots_of(problem.end_node[priors])) if len(own) >= _FEWEST
    )
    return [run for own in by_robot if (run := _worst_run(solution, own, scale))]


def _worst_run(solution: Solution, priors: Ints, scale: float) -> ShiftedRun | None:
    """Of those ends, which are in their path's order. A run is at most half of them."""
    problem, dim = solution.problem, solution.problem.group.dim
    claims = problem.end_claim[priors]
    (jacobian, residual), first_row = Tester(solution).linear(claims), starts_of(problem.claim_rows[claims])
    shifts = np.zeros((len(solution.values), problem.group.dof, dim))
    shifts[: problem.pose_count, :dim] = problem.group.rotation(solution.values[: problem.pose_count]).mT
    slopes = jacobian @ shifts.reshape(-1, dim)  # Of each row, for a shift along the mine's axes.
    pulls = np.cumsum([np.zeros(dim), *slopes * residual[:, None]], axis=0)[first_row]
    holds = np.cumsum([np.zeros((dim, dim)), *slopes[:, :, None] * slopes[:, None]], axis=0)[first_row]
    if not (jumps := _jumps(pulls, holds, scale)):
        return None

    bounds = [0, *jumps, len(claims)]
    forces = {at: jacobian[: first_row[at]].T @ slopes[: first_row[at]] for at in bounds}
    responses = {at: solution.sigma.times(np.ascontiguousarray(force)) for at, force in forces.items()}
    runs = []
    for start, stop in (x for x in combinations(bounds, 2) if 1 < x[1] - x[0] <= len(claims) / 2):
        pull, response = pulls[stop] - pulls[start], responses[stop] - responses[start]
        hold = (1 + LEAST_REDUNDANCY) * (holds[stop] - holds[start]) + np.eye(dim) / UNKNOWN_SIGMA**2
        shift = regular.solve(hold - (forces[stop] - forces[start]).T @ response, pull)
        if (chi2 := float(pull @ shift)) > scale * gate(dim):
            is_gross = shift @ hold @ shift > scale * gate(problem.claim_rows[claims[start:stop]]).sum()
            runs.append(ShiftedRun(claims[start:stop], chi2, response @ shift, bool(is_gross)))
    return max(runs, key=lambda run: run.chi2, default=None)


def _jumps(pulls: Floats, holds: Floats, scale: float) -> list[int]:
    """Where the mean residual changes most, over windows of any width. Both arrays are running sums."""
    count, dim = len(pulls) - 1, pulls.shape[1]
    places, widths = np.arange(1, count), 2 ** np.arange(count.bit_length())[:, None]
    edges = np.stack(np.broadcast_arrays(places - widths, places, places + widths)).clip(0, count)
    spreads = regular.inverse(np.diff(holds[edges], axis=0) + np.eye(dim) / UNKNOWN_SIGMA**2)
    jumps = np.subtract(*times(spreads, np.diff(pulls[edges], axis=0)))
    chi2s = np.sum(jumps * times(regular.inverse(spreads.sum(axis=0)), jumps), axis=2)
    chi2s = np.pad(chi2s.max(axis=0), 1)
    peaks = places[chi2s[places] >= np.maximum(chi2s[places - 1], chi2s[places + 1])]
    peaks = peaks[chi2s[peaks] > scale * gate(dim, _JUMP_ALARM)]
    return sorted(peaks[np.argsort(-chi2s[peaks], kind="stable")[:_MOST_JUMPS]].tolist())
