"""How far the false priors and surveys that an answer uses excuse it for missing the truth.

A robot can't tell a world in which such an anchor is false from one in which it is true. If the audit calls
wide error bars inflated in the second, no answer serves both, and a place may miss by the anchor's
protection level. But where a true claim has lost to the anchor in an even contest, the audit lets error bars
cover both sides in either world. That anchor then excuses nothing.
"""

from dataclasses import replace

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.contests import contested
from driftmap.audit.checks.protection import MOST_RATIO, Protection
from driftmap.audit.checks.rejections import reached_by, true_losers
from driftmap.audit.checks.residuals import CONTRADICTED, gate, innovations, testable
from driftmap.audit.checks.stretches import true_steps_aside
from driftmap.audit.solving.problem import MINE, factors_of, pooled
from driftmap.audit.solving.solution import Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import ANCHORS, Kind, Table
from driftmap.model.arrays import Bools, Ints
from driftmap.model.beliefs import Evidence


def in_use(suspects: Suspects) -> dict[Kind, Table]:
    return pooled([{kind: table for kind, table in suspects.false_kept.items() if kind in ANCHORS}])


def uncontested(
    auditor: Auditor, evidence: Evidence, suspects: Suspects, solution: Solution, two_placed: Ints
) -> Protection:
    """The level of those that excuse a miss. A survey of a `two_placed` tag is no witness against one."""
    false = in_use(suspects)
    if not false or auditor.streams(evidence):
        return Protection(solution, false, are_all_false=True)
    losers = true_losers(suspects, two_placed)
    witnesses = replace(suspects, good_aside=losers, false_aside={})
    is_contested = contested(auditor.anchors(evidence), witnesses, solution)[0]
    steps, excusing = true_steps_aside(auditor.whole_logs(evidence), suspects), dict[Kind, Table]()
    is_lone = sum(map(len, false.values())) == 1  # A step rightly loses to two that agree.
    for kind, table in false.items():
        levels = Protection(solution, {kind: table}, are_all_false=True)
        has_won = np.zeros(len(table), dtype=np.bool_)
        for loser_kind, some in losers.items():
            has_won |= reached_by(levels, loser_kind, some, solution).any(axis=1)
        has_won &= is_contested[factors_of(kind, table, solution.variables, solution.centre).b]
        if steps and is_lone:
            has_won |= _drove_out(levels, steps, solution)
        if not has_won.all():
            excusing[kind] = table.where(~has_won)
    return Protection(solution, excusing, are_all_false=True)


def _drove_out(anchors: Protection, steps: Table, solution: Solution) -> Bools:
    """By anchor: whether it could have moved an end of one of those steps as far as that misfits."""
    steps = steps.where(innovations(Kind.ODOMETRY, steps, solution) > gate(steps, CONTRADICTED))
    factors, dim = testable(Kind.ODOMETRY, steps, solution)[0], solution.group.dim
    if not len(factors):
        return np.zeros(1, dtype=np.bool_)
    moves = solution.group.between(solution.state[factors.a], solution.state[factors.b])
    misfits_m = np.linalg.norm(moves[:, :dim] - factors.value[:, :dim], axis=1)
    start_m, end_m = (anchors.each_m(anchors.positions(end, MINE))[0] for end in (factors.a, factors.b))
    return np.any(misfits_m <= MOST_RATIO * np.maximum(start_m, end_m), axis=1)
