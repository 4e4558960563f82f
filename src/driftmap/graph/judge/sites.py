"""Gives a node to each *site*: a landmark as some paths surely share it.

A landmark's best site keeps the landmark's own node. That another site is the same place is a *tie*: a
made-up claim, which is judged like a doubtful one.
"""

import numpy as np

from driftmap.graph.factor import MINE, Claim, Factor, Kind
from driftmap.graph.judge.forest import firsts
from driftmap.graph.judge.terms import Terms
from driftmap.graph.problem import Problem
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Ints

TIE_SIGMA_M = 0.01


class Sites:
    def __init__(self, terms: Terms, body: Ints, same: Ints) -> None:
        """`same` names the site of each term, and then of each node."""
        self.terms, self.problem, self.body, self._same = terms, terms.problem, body, same
        self.term_node = self.problem.term_node.copy()
        self.copies = np.empty(0, dtype=np.int64)  # For each extra site, its landmark's node.
        self.tied_to = self._keys = self._nodes = self.copies
        self._anchor, self._count = self.problem.anchor[self.problem.term_factor], len(body)

    def add_paths(self, seen: Ints, old: Ints) -> None:
        """Takes the new paths' landmark terms, and the landmark nodes that are sites already."""
        members = np.concatenate([len(self.term_node) + old, seen])
        _, member, site = np.unique(self._same[members], return_index=True, return_inverse=True)
        support = np.bincount(site, np.concatenate([np.full(len(old), np.inf), self.terms.information[seen]]))
        landmark = np.concatenate([old, self.term_node[seen]])[member]
        body = self.body[np.concatenate([old, self._anchor[seen]])[member]]
        extra = np.ones(len(member), dtype=bool)
        extra[firsts(landmark, -support)] = False
        node = np.where(extra, self._count + np.cumsum(extra) - 1, landmark)
        self.copies, self.body = landmark[extra], np.concatenate([self.body, body[extra]])
        self.body[node], self.term_node[seen] = body, node[site[len(old) :]]
        # A site is tied to the best one in its own body, and that one to the landmark's best.
        rivals = np.flatnonzero(np.isin(landmark, self.copies))
        keys = body[rivals] * self._count + landmark[rivals]
        best = firsts(keys, -support[rivals])
        self._keys, self._nodes = keys[best], node[rivals[best]]
        nearest = self._nearest(body[extra], self.copies)
        self.tied_to = np.where(nearest == node[extra], self.copies, nearest)

    def _nearest(self, body: Ints, landmark: Ints) -> Ints:
        wanted = body * self._count + landmark
        at = np.searchsorted(self._keys, wanted)
        return np.where(np.append(self._keys, -1)[at] == wanted, np.append(self._nodes, -1)[at], landmark)

    def add_singles(self, singles: Ints) -> Ints:
        """Points sightings and surveys at sites. Returns those that give a site to a landmark with none."""
        problem, landmark = self.problem, self.problem.term_node
        self.term_node[singles] = self._nearest(self.body[self._anchor[singles]], landmark[singles])
        orphans = singles[self.body[landmark[singles]] == NOWHERE]
        doubted = problem.of_kind(Kind.DOUBTFUL)[problem.claim_of[problem.term_factor[orphans]]]
        leaders = orphans[
            firsts(landmark[orphans], doubted, self._anchor[orphans] != 0, self.terms.sigma_m[orphans])
        ]
        self.body[landmark[leaders]] = self.body[self._anchor[leaders]]
        return leaders

    def tied_problem(self) -> Problem:
        """The given claims and nodes, then the ties and the extra sites."""
        given, group = self.problem, self.problem.group
        if not len(self.copies):
            return given
        root = np.hstack([np.eye(group.dim), -np.eye(group.dim)]) / TIE_SIGMA_M
        no_pose, numbers = np.empty((0, group.size)), (np.zeros((2, group.dim)), root, np.zeros(group.dim))
        ties = []
        for i, node in enumerate(self.copies.tolist()):
            factor = Factor(MINE, (), no_pose, (landmark_at(given, node),) * 2, *numbers)
            ties.append(Claim((*given.names[-1], i), Kind.DOUBTFUL, (factor,)))
        ends = np.stack([self._count + np.arange(len(ties)), self.tied_to], axis=1)
        return given.changed(ties).rewired(np.append(self.term_node, ends), self.copies)


def landmark_at(problem: Problem, node: int) -> int:
    key = problem.keys[node]
    assert not isinstance(key, tuple)
    return key
