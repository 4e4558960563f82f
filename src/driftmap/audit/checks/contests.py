"""Where priors and surveys contradict each other, and no majority says which are right."""

import math

import numpy as np

from driftmap.audit.checks.compare import turns_rad
from driftmap.audit.repeats import once
from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, factors_of
from driftmap.audit.solving.solution import Optimum, Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import ANCHORS, Kind, Table
from driftmap.model.arrays import Bools, Floats


def gaps_m(anchors: Factors, optimum: Optimum) -> Floats:
    """From where the solution has their variables; infinite if that is not in the mine's frame."""
    is_placed, dim = (anchors.b != UNKNOWN) & optimum.ties.tied(anchors.b, MINE), optimum.group.dim
    gaps = np.linalg.norm(optimum.state[anchors.b, :dim] - anchors.value[:, :dim], axis=1)
    return np.where(is_placed, gaps, math.inf)


def contested(used: dict[Kind, Table], suspects: Suspects, solution: Solution) -> tuple[Bools, float]:
    """The variables on which as many anchors that are set aside would pull as ones that are `used`.

    Error bars there must cover both sides. Also returns the most that the other side could move anything.
    """

    def factors(*parts: dict[Kind, Table]) -> list[Factors]:
        tables = [(kind, part[kind]) for part in parts for kind in ANCHORS if part.get(kind)]
        return [factors_of(k, once(k, table), solution.variables, solution.centre) for k, table in tables]

    aside, group = factors(suspects.good_aside, suspects.false_aside), solution.group
    kept, rivals = (np.concatenate([[UNKNOWN], *(f.b for f in some)]) for some in (factors(used), aside))
    kept, rivals, out = kept[kept != UNKNOWN], rivals[rivals != UNKNOWN], np.zeros(len(solution.state), bool)
    while len(rivals):
        is_pulled = np.count_nonzero(solution.cross(int(rivals[0])), axis=(1, 2)) > 0
        is_pulled[rivals[0]] = True
        out |= is_pulled & (0 < is_pulled[kept].sum() <= is_pulled[rivals].sum())
        rivals = rivals[~is_pulled[rivals]]
    across_m, most_m = float(np.linalg.norm(np.ptp(solution.state[1:, : group.dim], axis=0))), 0.0
    for each in aside:
        # Surveys may leave the map free to swing right round.
        turns = turns_rad(group, solution.state[each.b], each.value) if each.kind is Kind.PRIOR else 2.0
        most_m = max(most_m, float(np.max(gaps_m(each, solution) + np.minimum(turns, 2.0) * across_m)))
    return out, most_m
