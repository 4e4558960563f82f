"""Which priors and surveys, or *anchors*, hold each part of a selection in the mine's frame."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Ints
from driftmap.outliers.hypotheses.hinges import Hinges
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.joining import IN_VIEW_M

_NONE = np.empty(0, dtype=np.int64)


def anchors_the_map(claim: Claim) -> bool:
    return claim.kind is Kind.DOUBTFUL and claim.factor is not None and claim.factor.anchor == MINE


class Holds:
    def __init__(self, selection: Selection) -> None:
        self._solution, self._keys = selection.solution, selection.inliers.keys
        self._values, dim = selection.inliers.values, self._solution.problem.group.dim
        self._pairs, self._points, self._frames = Hinges.of(selection.inliers, dim)

    def around(self, claim: Claim) -> Ints:
        """The mine's nodes that it names or hangs from, if it may count as much as an anchor."""
        x, keys, is_anchor = claim.factor, self._keys, anchors_the_map(claim)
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
        # Surveys that one local frame hangs from check each other, as an axle.
        is_bare, axle = ~np.isin(held, self._ties), self.regions([])[held]
        is_checked = is_bare & (np.bincount(axle, is_bare)[axle] > dim)
        return [problem.claims[at] for at in anchors[(is_needed | is_hinge) & ~is_checked].tolist()]

    def regions(self, together: Iterable[Ints]) -> Ints:
        """By node: a label for all that claims, hinges or those sets join, but for the mine's own frame."""
        sets = (np.stack([nodes, np.roll(nodes, 1)]) for nodes in together)
        return forest.joined(np.arange(len(self._frames)), *np.hstack([self._ties, self._pairs, *sets]))
