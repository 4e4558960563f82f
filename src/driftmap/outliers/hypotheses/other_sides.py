"""Solves the other side, wherever a claim may have lost to one prior or survey that nothing else checks.

A contest can miss such a tie, since the claim may have lost at any stage: by the distances between hinges, in
the choice of a tag's place, or as part of an axle. Nor can a linear model say where a map goes without what
holds it. So each such *anchor* is left out of a whole selection in turn. If the claim then comes in, and less
goes out, it is one mistake against one, and error bars cover that selection's places.

Regions that nothing but the mine's frame connects can't affect each other, so their trials share selections.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import compress, permutations, zip_longest
from typing import NamedTuple

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import Claim, Key, Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.hypotheses.conflicts import Conflict, OtherAnswers
from driftmap.outliers.hypotheses.displacements import displacements
from driftmap.outliers.hypotheses.holds import Holds, anchors_the_map
from driftmap.outliers.inliers import REJECTED
from driftmap.outliers.selection import Selection
from driftmap.outliers.superseding import Verdicts

_MOST_TRIES = 8


class _Mistake(NamedTuple):
    region: Bools  # By node.
    spoilt: tuple[Claim, ...]
    mended: tuple[Claim, ...] = ()  # What they should have said, if that is known.


def with_other_sides(problem: Problem, verdicts: Verdicts, select: Callable[[Problem], Verdicts]) -> Verdicts:
    selection, refuted = verdicts
    if not (out := _rejected(problem, verdicts)) and not selection.conflicts:
        return verdicts
    holds, inliers = Holds(selection), selection.inliers
    losers = {claim: nodes for claim in problem.claims if claim in out and len(nodes := holds.around(claim))}
    torn = {x for each in selection.conflicts for x in each.kept if anchors_the_map(x)}
    if not (in_question := [*losers.values(), *map(holds.around, torn)]):
        return verdicts
    if not (anchors := holds.unchecked(np.concatenate(in_question))):
        return verdicts
    regions = holds.regions(np.append(nodes, _node_of(claim, selection)) for claim, nodes in losers.items())

    conflicts, moves = [*selection.conflicts], list[Floats]()
    for tries, mistakes in enumerate(_rounds(selection, anchors, regions)):
        if not effort.may_try("unchecked anchors", is_within_bound=tries < _MOST_TRIES):
            break
        trial = _without(problem, mistakes)
        still = _rejected(trial, other := select(trial))
        for mistake in mistakes:
            came = [x for x in losers if x not in still and mistake.region[_node_of(x, selection)]]
            came = [x for x in came if _counts_against(x, mistake, selection, other[0], still)]
            is_even = _is_even(mistake, came, selection, other[0], still - out)
            is_listed = any({*mistake.spoilt} <= {*x.kept} and {*came} <= {*x.rejected} for x in conflicts)
            if is_even and not is_listed:
                conflicts.append(Conflict(mistake.spoilt, tuple(came)))
            if is_even or (torn.issuperset(mistake.spoilt) and not mistake.mended):
                moves.append(displacements(problem.group, inliers, other[0].inliers, mistake.region))
    if not moves:
        return verdicts
    others = OtherAnswers(selection.solution, [], [], moves).joined(selection.others)
    return replace(selection, conflicts=conflicts, others=others), refuted


def _rounds(selection: Selection, anchors: list[Claim], regions: Ints) -> Iterator[list[_Mistake]]:
    """Each has one mistake from every region that has any left."""
    by_region = defaultdict(list)
    for anchor in anchors:
        by_region[regions[_node_of(anchor, selection)]].append(anchor)
    for mistakes in zip_longest(*(_mistakes(regions == label, own) for label, own in by_region.items())):
        yield [*filter(None, mistakes)]


def _mistakes(region: Bools, anchors: list[Claim]) -> Iterator[_Mistake]:
    """Two surveys whose labels are swapped are one mistake too, and always agree on their distance."""
    yield from (_Mistake(region, (anchor,)) for anchor in anchors)
    if len(surveys := {claim: x for claim in anchors if (x := claim.factor) and x.landmarks}) == 2:
        swapped = (
            replace(claim, factor=replace(own, landmarks=other.landmarks))
            for (claim, own), (_, other) in permutations(surveys.items())
        )
        yield _Mistake(region, tuple(surveys), tuple(swapped))


def _without(problem: Problem, mistakes: list[_Mistake]) -> Problem:
    spoilt = {claim.name for mistake in mistakes for claim in mistake.spoilt}
    mended = [claim for mistake in mistakes for claim in mistake.mended]
    return Problem(problem.group, [claim for claim in problem.claims if claim.name not in spoilt] + mended)


def _rejected(problem: Problem, verdicts: Verdicts) -> set[Claim]:
    selection, refuted = verdicts
    return {x for x in problem.claims if selection.inliers.standing.get(x) == REJECTED} | refuted


def _counts_against(
    claim: Claim, mistake: _Mistake, kept: Selection, other: Selection, out: set[Claim]
) -> bool:
    """Whether it is a witness, now that the `other` selection has it in.

    Closures count as much as a survey, but less than a prior. A disputed tag's survey may mean either place,
    unless the dispute has ended, and none of the tag's sightings is still `out` or fits badly.
    """
    assert claim.factor
    if not anchors_the_map(claim):
        return claim.odometry or any(x.factor and x.factor.landmarks for x in (claim, *mistake.spoilt))
    if kept.disputed.isdisjoint(tags := claim.factor.landmarks):
        return True
    problem = other.solution.problem
    misfits = compress(problem.claims, other.solution.chi2 > other.inliers.scale * gate(problem.group.dim))
    is_torn = any(
        x.factor and x.factor.landmarks == tags for x in (*out, *misfits) if x.kind is Kind.DOUBTFUL
    )
    return other.disputed.isdisjoint(tags) and not is_torn


def _is_even(
    mistake: _Mistake, came: list[Claim], kept: Selection, other: Selection, went: set[Claim]
) -> bool:
    """Whether, in its region, more came in than went out, and no further tag is disputed."""
    disputes = kept.inliers.keys.find([*other.disputed - kept.disputed])
    losses = sum(mistake.region[_node_of(claim, kept)] for claim in went if claim.factor)
    return losses < len(came) and not mistake.region[disputes].any()


def _node_of(claim: Claim, selection: Selection) -> int:
    """The last that it names."""
    assert claim.factor
    named: list[Key] = [claim.factor.anchor, *claim.factor.poses, *claim.factor.landmarks]
    return int(selection.inliers.keys.find(named[-1:])[0])
