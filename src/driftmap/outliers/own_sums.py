"""The sums that are nearly all one robot's, as they are if it drove alone or its terms disagree with others'.

A stretch of that robot's path is a stretch of those sums too. Each table counts by itself here, since the
product of the tables no longer says which of them disagree.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import tables
from driftmap.gaussian.calibration import STRETCH, Stretch
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints, owners
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.sensors.calibration_trial import WITNESSES


class OwnSums:
    def __init__(self, solution: Solution, lengths: Floats, bias: Floats, known: Sequence[Stretch]) -> None:
        """A likely stretch's offsets are by row of the product, and the bias by row of the tables."""
        self._solution, problem = solution, solution.problem
        lifted = {name for x in problem.claims if x.taken_from for name in (x.name, *x.taken_from)}
        posed = [robot if 0 <= robot < 2**63 else -1 for robot, _ in problem.keys.poses]
        self.authors = ints(  # By claim.
            posed[at] if x.factor else -1 if x.name in lifted else x.author
            for x, at in zip(problem.claims, problem.anchor.tolist(), strict=True)
        )
        self._author = self.authors[owners(problem.row_start)]
        self._lengths = np.append(lengths, 0.0)[solution.lineariser.row_of]
        self._known = ints(each.robot for each in known)
        self.bias = np.zeros((len(lengths), len(known)))  # The η of each known stretch, in the product.
        for n, each in enumerate(known):
            pulls = self._pulls * (self._author == each.robot) * each.share / STRETCH
            self.bias[:, n], bias = self._merged(pulls), bias + pulls
        self._strains = self._lengths * (solution.table_forces + bias)

    def suspects(self) -> Ints:
        """The robots that differ from peers or surveys about several tags, or whose sums are strained."""
        problem = self._solution.problem
        is_parted = np.arange(problem.node_count) >= problem.node_count - len(problem.keys.copies)
        is_parted[problem.keys.copies] = True
        is_parted[problem.end_node[((problem.anchor == 0) & ~self._solution.inside)[problem.end_claim]]] = (
            True
        )
        robots, label = np.unique(self.authors, return_inverse=True)
        parted = np.bincount(label[problem.end_claim], is_parted[problem.end_node], len(robots))
        strain, weight = (
            np.bincount(label[owners(problem.row_start)], each, len(robots))
            for each in (self._strains, self._lengths**2 * tables.diagonal(problem.tables.upper))
        )
        doubt = np.maximum(parted / WITNESSES, strain**2 / (1 + np.abs(weight)) / gate(1, 1e-3))
        doubt += np.isin(robots, self._known)  # What they have published is only roughly right.
        order = np.argsort(-doubt, kind="stable")
        return robots[order][((doubt >= 1) & (robots >= 0))[order]]

    def stretched(self, robots: Ints) -> tuple[Floats, Floats, Floats]:
        """With O each robot's offsets: Λ O by row of the product, Oᵀ Λ O, and O · the tables' forces."""
        is_own = self._author == robots[:, None]
        merged = np.column_stack([self._merged(self._pulls * each) for each in is_own])
        return merged, is_own @ (self._pulls * self._lengths), is_own @ self._strains

    @cached_property
    def _pulls(self) -> Floats:
        starts, columns, entries = upper = self._solution.problem.tables.upper
        half = csr_array((entries, columns, starts), shape=(len(self._lengths),) * 2)
        return half @ self._lengths + half.T @ self._lengths - tables.diagonal(upper) * self._lengths

    def _merged(self, by_row: Floats) -> Floats:
        lineariser = self._solution.lineariser
        return np.bincount(lineariser.row_of + 1, by_row, len(lineariser.rows) + 1)[1:].astype(float)
