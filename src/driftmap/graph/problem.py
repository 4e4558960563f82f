"""A set of claims as flat arrays.

Node 0 is `MINE`, then come the poses in key order and the landmarks in id order. Claims are in name order. So
the arrays are a function of the set of claims alone.
"""

import copy
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, compress, repeat
from operator import attrgetter, eq
from typing import Any, NamedTuple

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import MINE, Claim, Factor, Key, Kind, PoseKey
from driftmap.graph.linearising.factor_arrays import FactorArrays, Numbers, Wiring
from driftmap.graph.linearising.linear import evaluate
from driftmap.graph.tools.positions import Positions
from driftmap.graph.tools.ragged import ints, joined, runs, starts_of
from driftmap.graph.tools.splice import Splice, overwrite
from driftmap.model.arrays import Bools, Floats, Ints


@dataclass(frozen=True, slots=True, eq=False)
class Folded(Claim):
    """What folding leaves in the graph: a place's sum, or the factors of a claim that aren't in a sum."""

    anchors: tuple[PoseKey, ...] = ()  # Of all the whole claim's factors. A sum has none.


class _Descent(NamedTuple):
    """Where the nodes and claims of the problem that this one was changed from have gone, or -1."""

    parent: object  # Its `_token`.
    nodes: Ints
    claims: Ints


class Problem(FactorArrays):
    """Nothing but `retune` changes it."""

    keys: list[Key]  # By node.
    landmark_ids: Ints  # Of the nodes after the poses.

    def __init__(self, group: Group, claims: Iterable[Claim]) -> None:
        self._list_claims(sorted(claims, key=attrgetter("name")))
        self.names = [claim.name for claim in self.claims]
        self.kinds = ints([claim.kind._value_ for claim in self.claims])
        self.misfit = np.array([claim.misfit for claim in self.claims], dtype=float)
        self.redundancy = ints([claim.redundancy for claim in self.claims])
        self.folded = np.array([isinstance(claim, Folded) for claim in self.claims], dtype=bool)
        self.trusted = np.array([claim.trusted for claim in self.claims], dtype=bool)
        self._count_factors(ints([len(claim.factors) for claim in self.claims]))
        factors = [factor for claim in self.claims for factor in claim.factors]
        super().__init__(group, self._wiring(factors), numbers_of(factors))
        self._stated_pull = self.pull.copy()

    def changed(self, added: Iterable[Claim], removed: Iterable[tuple[int, ...]] = ()) -> "Problem":
        """This problem less the claims of those names, if it has them. An added claim replaces its namesake.

        Only the added claims are read. The rest is copied from the arrays, as `retune` left them.
        """
        new, fresh = Problem.__new__(Problem), Problem(self.group, added)
        (before, namesakes), kept = _find(self.names, fresh.names), np.ones(len(self.names), dtype=bool)
        gone, found = _find(self.names, list(removed))
        kept[before[namesakes]] = kept[gone[found]] = False
        by_claim = Splice.merging(kept, before)
        new._list_claims(by_claim.listed(self.claims, fresh.claims))
        new.names = by_claim.listed(self.names, fresh.names)
        for name in "kinds", "misfit", "redundancy", "folded", "trusted":
            setattr(new, name, by_claim.items(getattr(self, name), getattr(fresh, name)))
        new._count_factors(by_claim.items(np.diff(self.factor_start), np.diff(fresh.factor_start)))
        nodes = new._splice(self, fresh, by_claim.within(self.factor_start, fresh.factor_start))
        claims = by_claim.destinations(len(kept) + len(before))
        new._descent = _Descent(self._token, nodes[: len(self.keys)], claims[: len(kept)])
        return new

    def _splice(self, old: "Problem", fresh: "Problem", factors: Splice) -> Ints:
        """Returns each old and then fresh node's number."""
        terms = factors.within(old.term_start, fresh.term_start)
        anchor = factors.items(old.anchor, fresh.anchor + len(old.keys))
        term_node = terms.items(old.term_node, fresh.term_node + len(old.keys))
        used = np.zeros(len(old.keys) + len(fresh.keys), dtype=bool)
        used[0] = used[anchor] = used[term_node] = True
        renumbered = self._merge_nodes(old, fresh, used[: len(old.keys)])
        wiring = Wiring(
            pose_count=len(self.keys) - len(self.landmark_ids),
            anchor=renumbered[anchor],
            terms=factors.items(np.diff(old.term_start), np.diff(fresh.term_start)),
            rows=factors.items(old.rows, fresh.rows),
            polar=factors.items(old.polar, fresh.polar),
            term_node=renumbered[term_node],
        )
        self._wire(old.group, wiring)
        self.term_value = terms.items(old.term_value, fresh.term_value)
        self.root = factors.runs(old.root_start, old.root, fresh.root_start, fresh.root)
        self.target = factors.runs(old.row_start, old.target, fresh.row_start, fresh.target)
        self.pull = factors.runs(old.column_start, old.pull, fresh.column_start, fresh.pull)
        self._stated_pull = factors.runs(old.column_start, old._stated_pull, fresh.column_start, fresh.pull)
        return renumbered

    def _merge_nodes(self, old: "Problem", fresh: "Problem", kept: Bools) -> Ints:
        """Numbers the old nodes that are kept, and the fresh ones. Returns each old and then fresh number."""
        before, known = old._find_nodes(fresh)
        kept[before[known]] = True
        by_node, split = Splice.merging(kept, before[~known]), fresh.pose_count
        keys = by_node.listed(old.keys, list(compress(fresh.keys, (~known).tolist())))
        ids = [old.landmark_ids[kept[old.pose_count :]], fresh.landmark_ids[~known[split:]]]
        self.keys, self.landmark_ids = keys, np.sort(np.concatenate(ids), kind="stable")
        before[~known] = len(kept) + np.arange((~known).sum())
        number = by_node.destinations(len(kept) + len(before))
        return np.concatenate([number[: len(kept)], number[before]])

    def _find_nodes(self, other: "Problem") -> tuple[Ints, Bools]:
        """As `_find`, for the other's nodes."""
        poses, known = _find(self.keys[: self.pose_count], other.keys[: other.pose_count])
        landmarks = self.pose_count + np.searchsorted(self.landmark_ids, other.landmark_ids)
        return np.append(poses, landmarks), np.append(known, self.find_landmarks(other.landmark_ids) >= 0)

    def _list_claims(self, claims: list[Claim]) -> None:
        self.claims = claims
        self._token = object()
        self._descent = _Descent(None, *np.empty((2, 0), np.int64))
        self.cache: dict[Any, Any] = {}  # For what others derive from these arrays.

    def _count_factors(self, counts: Ints) -> None:
        self.factor_start, self.claim_of = starts_of(counts), np.repeat(np.arange(len(counts)), counts)

    def _wiring(self, factors: list[Factor]) -> Wiring:
        """Numbers the nodes."""
        anchors = [factor.anchor for factor in factors]
        poses = {*anchors, *chain.from_iterable([factor.poses for factor in factors])} - {MINE}
        landmarks = sorted(set(chain.from_iterable([factor.landmarks for factor in factors])))
        self.keys = [MINE, *sorted(poses), *landmarks]
        self.landmark_ids, self.pose_count = ints(landmarks), 1 + len(poses)
        terms, node = [factor.poses + factor.landmarks for factor in factors], self.node.table.__getitem__
        return Wiring(
            pose_count=self.pose_count,
            anchor=ints(map(node, anchors)),
            terms=ints(map(len, terms)),
            rows=ints([len(factor.target) for factor in factors]),
            polar=np.array([factor.polar for factor in factors], dtype=bool),
            term_node=ints(map(node, chain.from_iterable(terms))),
        )

    @property
    def given_nodes(self) -> int:
        """Their number, without the extra ones of a rewired problem."""
        return self.pose_count + len(self.landmark_ids)

    @cached_property
    def node(self) -> Positions[Key]:
        keys, poses, count = self.keys, self.pose_count, self.given_nodes

        def search(key: Any) -> int:
            return bisect_left(keys, key, *((0, poses) if isinstance(key, tuple) else (poses, count)))

        return Positions(keys, count, search)

    @cached_property
    def claim_rows(self) -> Ints:
        return np.diff(self.row_start[self.factor_start])

    def rewired(self, term_node: Ints, copies: Ints) -> "Problem":
        """The same factors with other terms. Extra nodes, after the last, are copies of those landmarks."""
        other = copy.copy(self)
        other.__dict__.pop("layout", None)
        other.cache = {}
        other._token = object()
        other.term_node = np.ascontiguousarray(term_node, dtype=np.int64)
        other.keys = self.keys + [self.keys[node] for node in copies]
        return other

    def retune(self, factors: Ints, numbers: Numbers, more_pull: Floats | None = None) -> None:
        """Overwrites the numbers of some factors over landmarks alone, stated pulls included.

        With `more_pull`, every factor's pull then becomes its stated one plus that.
        """
        columns = runs(self.column_start, factors)
        points = numbers.landmark_values.reshape(-1, self.group.dim)
        self.pull[columns] = self._stated_pull[columns] = numbers.pull
        if more_pull is not None:
            np.add(self._stated_pull, more_pull, out=self.pull)
        self.term_value[runs(self.term_start, factors), : self.group.dim] = points
        self.target[runs(self.row_start, factors)] = numbers.target
        overwrite(self.root, self.root_start, factors, numbers.root)

    def nodes(self, keys: Iterable[Key] | Ints) -> Ints:
        """An array is taken to hold landmarks."""
        if not isinstance(keys, np.ndarray):
            return ints(map(self.node.__getitem__, keys))
        if ((nodes := self.find_landmarks(keys)) < 0).any():
            raise KeyError(int(keys[nodes < 0][0]))
        return nodes

    def find_landmarks(self, ids: Ints) -> Ints:
        """Their nodes, or -1."""
        if not len(self.landmark_ids):
            return np.full(ids.shape, -1)
        at = np.searchsorted(self.landmark_ids, ids)
        return np.where(self.landmark_ids.take(at, mode="clip") == ids, self.pose_count + at, -1)

    def pose_key(self, node: int) -> PoseKey:
        return self.keys[node]  # type: ignore[return-value]

    def nodes_in(self, other: "Problem") -> Ints:
        """Each node's number in the other problem, or -1."""
        if other._descent.parent is self._token:
            return other._descent.nodes
        return ints(map(other.node.get, self.keys, repeat(-1)))

    def claims_in(self, other: "Problem") -> Ints:
        """Each claim's position in the other problem, or -1."""
        if other._descent.parent is self._token:
            return other._descent.claims
        return ints(map(other.position.get, self.claims, repeat(-1)))

    @cached_property
    def position(self) -> Positions[Claim]:
        names = self.names
        return Positions(self.claims, len(names), lambda claim: bisect_left(names, claim.name))

    def of_kind(self, kind: Kind) -> Bools:
        return self.kinds == kind.value

    def blank_values(self) -> Floats:
        return np.tile(self.group.identity(), (len(self.keys), 1))

    def per_claim(self, per_factor: Floats) -> Floats:
        return np.bincount(self.claim_of, per_factor, len(self.claims)).astype(float, copy=False)

    def chi2(self, values: Floats) -> Floats:
        """|root · d − target|² of each claim."""
        no_weights, unused = np.zeros(len(self.anchor)), np.empty((0, 0))
        return self.per_claim(evaluate(self.layout, self.chart(values), no_weights, unused)[0])


def _find(ordered: list[Any], wanted: list[Any]) -> tuple[Ints, Bools]:
    """For each that is wanted: the first position that isn't before it, and whether it is there."""
    at = list(map(bisect_left, repeat(ordered), wanted))
    return ints(at), np.fromiter(map(eq, map([*ordered, None].__getitem__, at), wanted), bool, len(at))


def numbers_of(factors: list[Factor]) -> Numbers:
    column_start = starts_of(ints([factor.root.shape[1] for factor in factors]))
    pull, pulling = np.zeros(column_start[-1]), [i for i, f in enumerate(factors) if f.pull is not None]
    if pulling:
        pull[runs(column_start, ints(pulling))] = joined([factors[i].pull for i in pulling])
    return Numbers(
        pose_values=joined([factor.pose_values for factor in factors if factor.poses]),
        landmark_values=joined([f.landmark_values for f in factors if f.landmarks or f.polar]),
        root=joined([factor.root for factor in factors]),
        target=joined([factor.target for factor in factors]),
        pull=pull,
    )
