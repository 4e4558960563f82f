"""Whether an answer obeys the surveys that supersede others."""

from collections.abc import Collection, Iterator, Mapping

import numpy as np

from driftmap.audit.checks.residuals import CONTRADICTED, FITS, gate, predictions
from driftmap.audit.solving.solution import Solution
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import Kind, Table
from driftmap.model.arrays import Floats


def superseded_in_use(used: Table) -> Iterator[str]:
    """`used` are the answer's surveys."""
    for tag in np.unique(used.target[used.outranked_by(used)]).tolist():
        yield f"uses a survey of tag {tag} beside one that supersedes it"


def placing_faults(
    used: Table | None,
    suspects: Suspects,
    disputed: Collection[int],
    places: Mapping[int, Floats],
    solution: Solution,
) -> Iterator[str]:
    """Of the tags with second `places`: a superseding survey that tells the two apart settles the matter."""
    for tag, here, there, table in _fits(used, places, solution, are_used=True):
        if (
            tag in disputed
            and tag not in _ranked_aside(suspects)
            and there - here > gate(table, CONTRADICTED)
        ):
            yield f"calls tag {tag} disputed, though a superseding survey says where it is"
    for aside in suspects.good_aside, suspects.false_aside:
        for tag, here, there, table in _fits(aside.get(Kind.SURVEY), places, solution):
            if tag not in placed_by(used) and there < gate(table, FITS) and here > gate(table, CONTRADICTED):
                yield f"rejects the superseding survey of tag {tag}, though a track bears it out"


def placed_by(surveys: Table | None) -> set[int]:
    return set(surveys.target[surveys.rank > 0].tolist()) if surveys else set()


def _ranked_aside(suspects: Suspects) -> set[int]:
    return placed_by(suspects.good_aside.get(Kind.SURVEY)) | placed_by(suspects.false_aside.get(Kind.SURVEY))


def _fits(
    surveys: Table | None, places: Mapping[int, Floats], solution: Solution, are_used: bool = False
) -> Iterator[tuple[int, float, float, Table]]:
    """For each that supersedes: its tag, its χ² at the place in use and at the other, and its table."""
    if not surveys or not (surveys := surveys.where((surveys.rank > 0) & np.isin(surveys.target, [*places]))):
        return
    for row, residual, predicted in predictions(Kind.SURVEY, surveys, solution):
        tag, one = int(surveys.target[row]), np.eye(len(residual))
        shift = surveys.root[row] @ (places[tag] + solution.centre - surveys.value[row]) - residual
        if are_used:
            here, there = 0.0, float(shift @ (2 * residual + (one - predicted) @ shift))
        else:
            here, there = (
                float(x @ np.linalg.solve(one + predicted, x)) for x in (residual, residual + shift)
            )
        yield tag, here / max(solution.fit, 1.0), there / max(solution.fit, 1.0), surveys
