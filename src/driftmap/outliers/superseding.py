"""Surveys that correct others: of one landmark's, those of the highest rank that passes are all that count.

journal/superseding.md has the reasons.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from driftmap.gaussian.factor import MINE, Claim
from driftmap.gaussian.problem import Problem
from driftmap.outliers.hypotheses.conflicts import Conflict
from driftmap.outliers.inliers import IN
from driftmap.outliers.selection import Selection

Verdicts = tuple[Selection, set[Claim]]  # With the claims that are rejected, though the selection lacks them.


def corrected(problem: Problem, select: Callable[[Problem], Verdicts]) -> Verdicts:
    """`select` sees one rank of each landmark's surveys at a time, from the highest down."""
    if not any(claim.rank for claim in problem.claims):
        return select(problem)
    ranks, failed = _ranks_in(problem), set[Claim]()
    while True:
        aside = failed.union(*(lower for own in ranks.values() for lower in own[:-1]))
        rest = Problem(problem.group, [x for x in problem.claims if x not in aside]) if aside else problem
        selection, refuted = select(rest)
        standing = selection.inliers.standing
        if not (lost := [own for own in ranks.values() if own[1:] and IN not in map(standing.get, own[-1])]):
            break
        failed.update(*(own.pop() for own in lost))
    for landmark, own in ranks.items():
        if own[-1][0].rank and (kept := tuple(x for x in own[-1] if standing.get(x) == IN)):
            selection = _placed_by(selection, landmark, kept, tuple(x for x in own[-1] if x not in kept))
    return selection, refuted | aside


def _ranks_in(problem: Problem) -> dict[int, list[list[Claim]]]:
    """By landmark: its surveys of each rank, the lowest first."""
    found: dict[int, dict[int, list[Claim]]] = defaultdict(lambda: defaultdict(list))
    for claim in problem.claims:
        if (factor := claim.factor) and factor.anchor == MINE and factor.landmarks:
            found[factor.landmarks[0]][claim.rank].append(claim)
    return {landmark: [own[rank] for rank in sorted(own)] for landmark, own in found.items() if max(own)}


def _placed_by(
    selection: Selection, landmark: int, kept: tuple[Claim, ...], rivals: tuple[Claim, ...]
) -> Selection:
    """Those surveys end the landmark's dispute, unless they could mean its other place or have rivals."""
    node, conflicts = int(selection.inliers.keys.find([landmark])[0]), selection.conflicts
    if landmark in selection.disputed and not rivals and selection.unplaced.isdisjoint(kept):
        elsewhere = [place for place in selection.elsewhere if place[0] != node]
        selection = replace(selection, disputed=selection.disputed - {landmark}, elsewhere=elsewhere)
    if len(both := {*kept, *rivals}) == 1 or any(both <= {*x.kept, *x.rejected} for x in conflicts):
        return selection
    factors = (claim.factor for claim in rivals if claim.factor)
    stated = [(node, x.landmark_values[0], 1 / float(np.linalg.norm(x.root, 2))) for x in factors]
    return replace(
        selection, conflicts=[*conflicts, Conflict(kept, rivals)], elsewhere=selection.elsewhere + stated
    )
