"""Claims as flat arrays over numbered variables, which is how every kernel reads them.

A variable is a node: 0 is `MINE`, then come the poses in key order and the landmarks in id order. Claims are
in name order. So the arrays are a function of the set of claims alone. A term is one of a factor's variables
other than its anchor: its pose, if it has one, then its landmarks.
"""

import copy
from collections.abc import Iterable
from functools import cached_property
from itertools import chain, repeat
from operator import attrgetter
from typing import Any

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import MINE, Claim, Factor, Key, Kind
from driftmap.graph.linear import Chart, Layout
from driftmap.model.arrays import Bools, Floats, Ints


def starts_of(counts: Ints) -> Ints:
    """Where each of some runs starts when they are laid end to end, and where the last one ends."""
    starts = np.zeros(len(counts) + 1, dtype=np.int64)
    np.cumsum(counts, out=starts[1:])
    return starts


def runs(starts: Ints, chosen: Ints) -> Ints:
    """The positions in the chosen runs, one run after another."""
    counts = starts[chosen + 1] - starts[chosen]
    packed = starts_of(counts)
    return np.arange(packed[-1]) + np.repeat(starts[chosen] - packed[:-1], counts)


def ints(values: Iterable[int]) -> Ints:
    return np.fromiter(values, dtype=np.int64)


class Problem:
    """Immutable. Values are one (nodes, size) array, in which a landmark uses the first `dim` of its row."""

    def __init__(self, group: Group, claims: Iterable[Claim]) -> None:
        self.group = group
        self.claims = sorted(claims, key=attrgetter("name"))
        self.cache: dict[Any, Any] = {}  # For what others derive from these arrays.
        factors = [factor for claim in self.claims for factor in claim.factors]
        self._list_claims()
        self._number_nodes(factors)
        self._list_factors(factors)

    def _list_claims(self) -> None:
        self.kinds = ints([claim.kind._value_ for claim in self.claims])
        self.misfit = np.array([claim.misfit for claim in self.claims], dtype=float)
        self.redundancy = ints([claim.redundancy for claim in self.claims])
        counts = ints([len(claim.factors) for claim in self.claims])
        self.factor_start = starts_of(counts)
        self.claim_of = np.repeat(np.arange(len(counts)), counts)

    def _number_nodes(self, factors: list[Factor]) -> None:
        anchors = [factor.anchor for factor in factors]
        poses = {*anchors, *chain.from_iterable([factor.poses for factor in factors])} - {MINE}
        landmarks = set(chain.from_iterable([factor.landmarks for factor in factors]))
        self.keys: list[Key] = [MINE, *sorted(poses), *sorted(landmarks)]
        self.node: dict[Key, int] = dict(zip(self.keys, range(len(self.keys)), strict=True))
        self.pose_count = 1 + len(poses)
        self.anchor = self.nodes(anchors)
        self.term_node = self.nodes(chain.from_iterable([f.poses + f.landmarks for f in factors]))

    def _list_factors(self, factors: list[Factor]) -> None:
        group = self.group
        counts = ints([len(factor.poses) + len(factor.landmarks) for factor in factors])
        self.term_start = starts_of(counts)
        self.term_factor = np.repeat(np.arange(len(factors)), counts)
        self.polar = np.array([factor.polar for factor in factors], dtype=bool)
        self.rows = ints([len(factor.target) for factor in factors])
        self.row_start = starts_of(self.rows)
        self.claim_rows = np.diff(self.row_start[self.factor_start])

        whole_pose = (self.term_node < self.pose_count) & ~self.polar[self.term_factor]
        self.pose_terms = np.flatnonzero(whole_pose)
        self.polar_terms = self.term_start[:-1][self.polar]
        self.term_value = np.zeros((len(whole_pose), group.size))
        pose_values = _joined([factor.pose_values for factor in factors if factor.poses])
        self.term_value[self.pose_terms] = pose_values.reshape(-1, group.size)
        points = _joined([factor.landmark_values for factor in factors if factor.landmarks or factor.polar])
        self.term_value[~whole_pose, : group.dim] = points.reshape(-1, group.dim)

        self.column_start = starts_of(np.where(whole_pose, group.dof, group.dim))[self.term_start]
        self.root = _joined([factor.root for factor in factors])
        self.root_start = starts_of(self.rows * np.diff(self.column_start))
        self.target = _joined([factor.target for factor in factors])
        self.pull = np.zeros(self.column_start[-1])
        pulling = [i for i, factor in enumerate(factors) if factor.pull is not None]
        if pulling:
            self.pull[runs(self.column_start, ints(pulling))] = _joined([factors[i].pull for i in pulling])
        if self.root_start[-1] != len(self.root):
            raise ValueError("a factor's root doesn't have one row per target and one column per coordinate")

    @cached_property
    def layout(self) -> Layout:
        bent = np.full(len(self.anchor), -1)
        curved_terms = np.concatenate([self.pose_terms, self.polar_terms])
        bent[self.term_factor[curved_terms]] = np.arange(len(curved_terms))
        return Layout(
            *(self.group.dim, self.group.dof, self.pose_count, self.anchor, self.term_start, self.term_node),
            *(self.term_value, bent, self.polar, self.row_start, self.column_start, self.root_start),
            *(self.root, self.target, self.pull),
        )

    def rewired(self, term_node: Ints, copies: Ints) -> "Problem":
        """The same factors with other terms. Extra nodes, after the last, are copies of those landmarks."""
        other = copy.copy(self)
        other.__dict__.pop("layout", None)
        other.cache, other.term_node = {}, np.ascontiguousarray(term_node, dtype=np.int64)
        other.keys = self.keys + [self.keys[node] for node in copies]
        return other

    def nodes(self, keys: Iterable[Key]) -> Ints:
        return ints(map(self.node.__getitem__, keys))

    def nodes_in(self, other: "Problem") -> Ints:
        """Each node's number in the other problem, or -1."""
        return ints(map(other.node.get, self.keys, repeat(-1)))

    def claims_in(self, other: "Problem") -> Ints:
        """Each claim's position in the other problem, or -1."""
        return ints(map(other.position.get, self.claims, repeat(-1)))

    @cached_property
    def position(self) -> dict[Claim, int]:
        return dict(zip(self.claims, range(len(self.claims)), strict=True))

    def of_kind(self, kind: Kind) -> Bools:
        return self.kinds == kind.value

    def blank_values(self) -> Floats:
        return np.tile(self.group.identity(), (len(self.keys), 1))

    def per_claim(self, per_factor: Floats) -> Floats:
        return np.bincount(self.claim_of, per_factor, len(self.claims)).astype(float, copy=False)

    def chi2(self, values: Floats) -> Floats:
        """|root · d − target|² of each claim."""
        return self.per_claim(self.chart(values).costs(self.layout)[0])

    def chart(self, values: Floats) -> Chart:
        """The geometry of every factor at those values."""
        return Chart.at(self.group, self.layout, self.pose_terms, self.polar_terms, self.term_factor, values)


def _joined(arrays: list[Any]) -> Floats:
    return np.concatenate(arrays, axis=None, dtype=float) if arrays else np.empty(0)
