"""Gives a part of a sum another of a landmark's places, once the verdicts are in.

The part's table is subtracted with the landmark where the sum has it, and added with it at the other place.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import NO_ROBOT, Claim, Kind
from driftmap.gaussian.table import Table
from driftmap.outliers.extending import extended, solved_again
from driftmap.outliers.selection import Selection

_NAMES = NO_ROBOT + 3  # After those of axles, linkages and tilts.


class Reassignment(NamedTuple):
    host: Claim  # Whose table has this one.
    table: Table
    landmark: int
    place: int  # The id of the variable that it means. See `Keys`.
    conditionals: Sequence[Claim]  # Of the pins on that path.


def reassigned(selection: Selection, changes: Sequence[Reassignment]) -> Selection:
    old, tables = (
        selection.solution.problem,
        [x for each in changes for x in (_minus(each.table), each.table)],
    )
    problem, node = extended(old, [Claim((_NAMES, n), Kind.AMENDMENT, table=x) for n, x in enumerate(tables)])
    at, keys = {claim.name: n for n, claim in enumerate(old.claims)}, problem.keys
    ids = np.where(
        problem.end_node < keys.pose_count, -1, keys.ids_of(problem.end_node.clip(keys.pose_count))
    )
    for n, change in zip(range(len(old.claims), len(problem.claims), 2), changes, strict=True):
        theirs, own = problem.end_claim == at[change.host.name], np.isin(problem.end_claim, [n, n + 1])
        wiring = dict(zip(ids[theirs].tolist(), problem.end_node[theirs].tolist(), strict=True))
        problem.end_node[own] = [
            wiring.get(*pair) for pair in zip(ids[own], problem.end_node[own], strict=True)
        ]
        moved = np.isin(problem.end_claim, [n + 1, *(at.get(x.name, -1) for x in change.conditionals)])
        problem.end_node[moved & (ids == change.landmark)] = keys.find([change.place])
    return solved_again(selection, problem, node)


def _minus(table: Table) -> Table:
    flaws = None if table.flaws is None else -table.flaws
    return replace(table, vector=-table.vector, information=-table.information, flaws=flaws)
