"""Solves the other side, wherever a claim may have lost to one prior or survey that nothing else checks.

A contest can miss such a tie, since the claim may have lost at any stage: by the distances between hinges, in
the choice of a tag's place, or as part of an axle. Nor can a linear model say where a map goes without what
holds it. So each such *anchor* is left out of a whole selection in turn. If the claim then comes in, and less
goes out, it is one mistake against one, and error bars cover that selection's places.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cached_property
from itertools import permutations

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.hypotheses.conflicts import Conflict, OtherAnswers
from driftmap.outliers.hypotheses.displacements import displacements
from driftmap.outliers.hypotheses.hinges import Hinges
from driftmap.outliers.inliers import REJECTED
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M
from driftmap.outliers.superseding import Verdicts

_MOST_TRIES = 8
_NONE = np.empty(0, dtype=np.int64)


def with_other_sides(problem: Problem, select: Callable[[Problem], Verdicts]) -> Verdicts:
    selection, refuted = verdicts = select(problem)
    if not (out := _rejected(problem, verdicts)) and not selection.conflicts:
        return verdicts
    holds, inliers = _Holds(selection), selection.inliers
    losers = {claim: nodes for claim in problem.claims if claim in out and len(nodes := holds.around(claim))}
    torn = {x for each in selection.conflicts for x in each.kept if _is_anchor(x)}
    if not (in_question := [*losers.values(), *map(holds.around, torn)]):
        return verdicts
    anchors = holds.unchecked(np.concatenate(in_question))
    conflicts, moves = [*selection.conflicts], list[Floats]()
    for tries, (suspects, trial) in enumerate(_trials(problem, anchors)):
        if not effort.may_try("unchecked anchors", is_within_bound=tries < _MOST_TRIES):
            break
        still = _rejected(trial, other := select(trial))
        came = [x for x in losers if x not in still and _counts_against(x, suspects[0], other[0].disputed)]
        is_even = len(still - out) < len(came) and other[0].disputed <= selection.disputed
        if is_even and not any({*suspects} <= {*x.kept} and {*came} <= {*x.rejected} for x in conflicts):
            conflicts.append(Conflict(suspects, tuple(came)))
        if is_even or (len(suspects) == 1 and suspects[0] in torn):
            moves.append(displacements(problem.group, inliers, other[0].inliers))
    if not moves:
        return verdicts
    others = OtherAnswers(selection.solution, [], [], moves).joined(selection.others)
    return replace(selection, conflicts=conflicts, others=others), refuted


def _trials(problem: Problem, anchors: list[Claim]) -> Iterator[tuple[tuple[Claim, ...], Problem]]:
    """Each single mistake among those anchors: the claims that it spoils, and the problem without it.

    Two surveys whose labels are swapped are one mistake, and always agree on the distance between them.
    """
    for anchor in anchors:
        yield (anchor,), Problem(problem.group, [x for x in problem.claims if x.name != anchor.name])
    if len(surveys := {claim: x for claim in anchors if (x := claim.factor) and x.landmarks}) == 2:
        swapped = {
            claim.name: replace(claim, factor=replace(own, landmarks=other.landmarks))
            for (claim, own), (_, other) in permutations(surveys.items())
        }
        yield tuple(surveys), Problem(problem.group, [swapped.get(x.name, x) for x in problem.claims])


def _is_anchor(claim: Claim) -> bool:
    return claim.kind is Kind.DOUBTFUL and claim.factor is not None and claim.factor.anchor == MINE


def _rejected(problem: Problem, verdicts: Verdicts) -> set[Claim]:
    selection, refuted = verdicts
    return {x for x in problem.claims if selection.inliers.standing.get(x) == REJECTED} | refuted


def _counts_against(claim: Claim, anchor: Claim, disputed: frozenset[int]) -> bool:
    """Closures count as much as a survey, but less than a prior."""
    assert claim.factor
    if _is_anchor(claim):  # A disputed tag's survey may mean either place.
        return disputed.isdisjoint(claim.factor.landmarks)
    return claim.odometry or any(x.factor and x.factor.landmarks for x in (claim, anchor))


class _Holds:
    """What holds each part of a selection in the mine's frame."""

    def __init__(self, selection: Selection) -> None:
        self._solution, self._keys = selection.solution, selection.inliers.keys
        self._values, dim = selection.inliers.values, self._solution.problem.group.dim
        self._pairs, self._points, self._frames = Hinges.of(selection.inliers, dim)

    def around(self, claim: Claim) -> Ints:
        """The mine's nodes that it names or hangs from, if it may count as much as an anchor."""
        x, keys, is_anchor = claim.factor, self._keys, _is_anchor(claim)
        if not x or not (is_anchor or (self._pairs.size and claim.kind is Kind.DOUBTFUL)):
            return _NONE
        nodes, frames = keys.find([x.anchor, *x.poses, *x.landmarks]), self._frames[self._pairs]
        if nodes.min() < 0:
            return _NONE
        own = np.append(self._frames[nodes], frames[1, (self._pairs[0] == nodes[1]) & is_anchor])
        own = np.setdiff1d(own, [0, NOWHERE])
        if not is_anchor and (not len(own) or (x.landmarks and self._is_stray(claim, *nodes.tolist()))):
            return _NONE
        links = np.hstack([frames[:, frames[0] > 0], [own, np.roll(own, 1)]])
        chain = forest.joined(np.arange(len(self._frames)), *links)
        found = np.append(self._pairs[0, np.isin(chain[frames[1]], chain[own])], nodes[nodes > 0])
        if is_anchor and not len(own) and nodes[1] not in self._ties:
            return _NONE  # Nothing hangs from it, and its tag covers its other place.
        return found[self._frames[found] == 0]

    @cached_property
    def _ties(self) -> Ints:
        """The two nodes of each end that is in, but for those of anchors."""
        problem = self._solution.problem
        ends = np.flatnonzero((self._solution.inside & (problem.anchor > 0))[problem.end_claim])
        return np.stack([problem.anchor[problem.end_claim[ends]], problem.end_node[ends]])

    def _is_stray(self, sighting: Claim, pose: int, tag: int) -> bool:
        """Whether its frame has better sightings of its tag, or it is far from that, as a wrong id is."""
        x, group = sighting.factor, self._solution.problem.group
        assert x
        seen = group.cartesian(x.landmark_values) if x.polar else x.landmark_values
        ends = np.stack([self._points[[tag]], group.from_local(self._values[pose], seen)])
        shared = self._pairs[:, (self._frames[[tag, pose]] == self._frames[self._pairs].T).all(axis=1)]
        if tag in shared[0]:
            return True
        gaps_m = np.abs(np.subtract(*np.linalg.norm(self._points[shared] - ends, axis=2)))
        return not len(gaps_m) or bool(gaps_m.max() > IN_VIEW_M)

    def unchecked(self, nodes: Ints) -> list[Claim]:
        """The anchors without which too few would be left to hold one of those, and those of hinges."""
        problem, inside = self._solution.problem, self._solution.inside
        is_anchor = inside & (problem.anchor == 0) & problem.of_kind(Kind.DOUBTFUL)
        part = forest.joined(np.arange(problem.node_count), *self._ties)
        anchors = np.flatnonzero(is_anchor)
        held, dim = problem.end_node[problem.end_start[anchors]], problem.group.dim
        points = np.where(held < problem.pose_count, dim, 1)  # A prior holds as well as so many surveys.
        is_needed = np.bincount(part[held], points)[part[held]] - points < dim
        is_needed &= np.isin(part[held], part[nodes[nodes < len(part)]])
        is_hinge = np.isin(held, np.intersect1d(nodes, self._pairs[0]))
        return [problem.claims[at] for at in anchors[is_needed | is_hinge].tolist()]
