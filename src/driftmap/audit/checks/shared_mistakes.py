"""Where one mistake would spoil several priors or surveys that are in use, and the evidence points to it.

Error bars owe it a cover, though nothing need be set aside. Each function gives the most that it could move
anything, or 0.
"""

from collections.abc import Mapping
from itertools import combinations

import numpy as np
from scipy.special import chdtri

from driftmap.audit.checks.residuals import testable
from driftmap.audit.repeats import once
from driftmap.audit.solving.problem import Factors, rows_by
from driftmap.audit.solving.solution import Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import ANCHORS, Kind, Table

_FALSE_ALARM = 1e-6  # That of the test which promise 3 has for one measurement.
_MOST_ENDS = 128  # Of runs, along one robot's priors.
_UNMEASURED_M = 1e3


def sway_by_a_run_m(priors: Table, solution: Solution) -> float:
    """If up to half of one robot's priors in a row fit far better with one shift, as position fixes can."""
    priors = priors.where(np.argsort(priors.target, kind="stable"))
    own = (testable(Kind.PRIOR, priors.where(rows), solution)[0] for _, rows in rows_by(priors.robot))
    return max((_sway_of_the_worst_m(each, solution) for each in own if len(each) > 3), default=0.0)


def _sway_of_the_worst_m(priors: Factors, solution: Solution) -> float:
    group, dim, count = solution.group, solution.group.dim, len(priors)
    residuals, _, slopes = priors.linearised(group, solution.state)
    shifts = slopes[:, :, :dim] @ group.rotation(solution.state[priors.b]).mT  # Along the mine's axes.
    loads, ends = slopes.mT @ shifts, np.unique(np.linspace(0, count, _MOST_ENDS).astype(np.int64))
    moves = np.zeros((len(ends), *loads.shape))  # Of each prior's pose, if all before that end shift.
    for moved, end in zip(moves, ends.tolist(), strict=True):
        for axis in range(dim):
            force = np.zeros((len(solution.state), group.dof))
            np.add.at(force, priors.b[:end], loads[:end, :, axis])
            moved[..., axis] = solution.triangle.solve(force)[priors.b]
    most, sway_m = chdtri(dim, _FALSE_ALARM) * max(solution.fit, 1.0), 0.0
    most = max(most, solution.explained)  # Biased sensors shift a run of true priors too.
    for a, b in combinations(range(len(ends)), 2):
        if 1 < ends[b] - ends[a] <= count / 2:
            run, moved = slice(ends[a], ends[b]), moves[b] - moves[a]
            pull = np.einsum("nij,ni->j", shifts[run], residuals[run])
            held = (shifts[run].mT @ shifts[run] - loads[run].mT @ moved[run]).sum(axis=0)
            shift = np.linalg.solve(held + np.eye(dim) / _UNMEASURED_M**2, pull)
            if pull @ shift > most:
                most, sway_m = pull @ shift, float(np.linalg.norm(moved[:, :dim] @ shift, axis=1).max())
    return sway_m


def sway_by_a_swap_m(used: Mapping[Kind, Table], suspects: Suspects, solution: Solution) -> float:
    """If two surveys alone hold the map, and an anchor that is set aside fits with their labels swapped."""
    if used.get(Kind.PRIOR) or not (surveys := used.get(Kind.SURVEY)):
        return 0.0
    if len(pair := testable(Kind.SURVEY, once(Kind.SURVEY, surveys), solution)[0]) != 2:
        return 0.0
    dim, aside = solution.group.dim, (*suspects.good_aside.items(), *suspects.false_aside.items())
    places, most = solution.state[:, :dim], chdtri(dim, _FALSE_ALARM) * max(solution.fit, 1.0)
    for rivals in (testable(kind, table, solution)[0] for kind, table in aside if kind in ANCHORS):
        for variable, value, root in zip(rivals.b, rivals.value, rivals.root, strict=True):
            believed_m = np.linalg.norm(places[pair.b] - places[variable], axis=1)
            stated_m = np.linalg.norm(pair.value[::-1, :dim] - value[:dim], axis=1)
            covariance = solution.marginals[variable, :dim, :dim] + np.linalg.pinv(root.T @ root)[:dim, :dim]
            if np.square(believed_m - stated_m).max() < most * covariance.trace():
                return float(2 * np.linalg.norm(places[1:] - places[pair.b].mean(axis=0), axis=1).max())
    return 0.0
