"""Finds the priors and surveys that may be why a claim has lost in a local frame.

No contest sees those ties: the claim failed by the distances between hinges, or as part of an axle, and the
anchor is in another frame. So each anchor that nothing else checks is left out of a whole selection in turn.
If the claim then comes in, and nothing else goes, it is one mistake against one.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.hypotheses.conflicts import Conflict, OtherAnswers, swinging
from driftmap.outliers.inliers import REJECTED
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M
from driftmap.outliers.superseding import Verdicts

_MOST_TRIES = 8


def with_ties(problem: Problem, select: Callable[[Problem], Verdicts]) -> Verdicts:
    selection, refuted = verdicts = select(problem)
    if not len(selection.inliers.keys.copies) or not (out := _rejected(problem, verdicts)):
        return verdicts
    hinges, solution = _Hinges(selection), selection.solution
    losers = {claim: nodes for claim in out if len(nodes := hinges.around(claim))}
    anchors = hinges.unchecked(np.concatenate([*losers.values()])).tolist() if losers else []
    for tries, at in enumerate(anchors):
        if not effort.may_try("anchors", is_within_bound=tries < _MOST_TRIES):
            break
        anchor = solution.problem.claims[at]
        other = select(Problem(problem.group, [x for x in problem.claims if x.name != anchor.name]))
        still = _rejected(problem, other)
        came = sorted((x for x in losers.keys() - still if _ties(x, anchor)), key=lambda claim: claim.name)
        if came and len(still - out) < len(came) and other[0].disputed <= selection.disputed:
            points = [hinges.points[losers[x]] for x in came] + [_stated(x) for x in (anchor, *came)]
            swing = swinging(solution, at, float(np.linalg.norm(np.ptp(np.vstack(points), axis=0))))
            others = OtherAnswers(solution, selection.inliers.frames, [], [swing])
            conflicts = [*selection.conflicts, Conflict((anchor,), tuple(came))]
            selection = replace(selection, conflicts=conflicts, others=others.joined(selection.others))
    return selection, refuted


def _rejected(problem: Problem, verdicts: Verdicts) -> set[Claim]:
    selection, refuted = verdicts
    return {x for x in problem.claims if selection.inliers.standing.get(x) == REJECTED} | refuted


def _ties(claim: Claim, anchor: Claim) -> bool:
    """Closures count as much as a survey, but less than a prior."""
    return claim.odometry or any(x.factor and x.factor.landmarks for x in (claim, anchor))


def _stated(claim: Claim) -> Floats:
    """The place in the mine that it gives, as a row, if it is a prior or a survey."""
    x = claim.factor
    assert x
    points = np.vstack([x.landmark_values, x.pose_values[:, : x.landmark_values.shape[1]]])
    return points[: int(x.anchor == MINE)]


class _Hinges:
    def __init__(self, selection: Selection) -> None:
        self._solution, self._keys = selection.solution, selection.inliers.keys
        self._values, self._frames = selection.inliers.values, selection.inliers.frames
        self.points, count = self._values[:, : self._solution.problem.group.dim], len(self._frames)
        pairs = np.stack([self._keys.copies, np.arange(count - len(self._keys.copies), count)])
        frames = self._frames[pairs]
        self._pairs = pairs[:, (frames[0] != frames[1]) & (frames != NOWHERE).all(axis=0)]

    def around(self, claim: Claim) -> Ints:
        """The mine's nodes that it names or hangs from, if it may count as much as an anchor."""
        x, keys, frames = claim.factor, self._keys, self._frames[self._pairs]
        if not x or claim.kind is not Kind.DOUBTFUL or (x.anchor == MINE and not x.landmarks):
            return self._pairs[0, :0]
        nodes = keys.find([x.anchor, *x.poses, *x.landmarks])
        if nodes.min() < 0:
            return self._pairs[0, :0]
        own = np.append(self._frames[nodes], frames[1, (self._pairs[0] == nodes[1]) & (x.anchor == MINE)])
        own = np.setdiff1d(own, [0, NOWHERE])
        if not len(own) or (x.anchor != MINE and x.landmarks and self._is_far(claim, *nodes.tolist())):
            return self._pairs[0, :0]
        links = np.hstack([frames[:, frames[0] > 0], [own, np.roll(own, 1)]])
        chain = forest.joined(np.arange(len(self._frames)), *links)
        found = np.append(self._pairs[0, chain[frames[1]] == chain[own[0]]], nodes[nodes > 0])
        return found[self._frames[found] == 0]

    def _is_far(self, sighting: Claim, pose: int, tag: int) -> bool:
        """Whether its distances from the hinges say that it is far from its tag, as a wrong id mostly is."""
        x, group = sighting.factor, self._solution.problem.group
        assert x
        seen = group.cartesian(x.landmark_values) if x.polar else x.landmark_values
        ends = np.stack([self.points[[tag]], group.from_local(self._values[pose], seen)])
        shared = self._pairs[:, (self._frames[[tag, pose]] == self._frames[self._pairs].T).all(axis=1)]
        gaps_m = np.abs(np.subtract(*np.linalg.norm(self.points[shared] - ends, axis=2)))
        return not len(gaps_m) or bool(gaps_m.max() > IN_VIEW_M)

    def unchecked(self, nodes: Ints) -> Ints:
        """The anchors of those, and any without which too few would be left to check where one is."""
        problem, inside = self._solution.problem, self._solution.inside
        is_anchor = inside & (problem.anchor == 0) & problem.of_kind(Kind.DOUBTFUL)
        ties = np.flatnonzero((inside & (problem.anchor > 0))[problem.end_claim])
        part = forest.joined(
            np.arange(problem.node_count), problem.anchor[problem.end_claim[ties]], problem.end_node[ties]
        )
        anchors = np.flatnonzero(is_anchor)
        held, rows = problem.end_node[problem.end_start[anchors]], problem.claim_rows[anchors]
        is_needed = np.bincount(part[held], rows)[part[held]] - rows <= problem.group.dof
        return anchors[np.isin(part[held], part[nodes]) & is_needed | np.isin(held, nodes)]
