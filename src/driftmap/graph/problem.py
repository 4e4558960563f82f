"""A set of claims as flat arrays.

Node 0 is `MINE`, then come the poses in key order and the landmarks in id order. Claims are in name order. So
the arrays are a function of the set of claims alone.
"""

import copy
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, compress, repeat
from operator import attrgetter
from typing import Any

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.factor import MINE, Claim, Factor, Key, Kind, PoseKey
from driftmap.graph.factor_arrays import FactorArrays, Numbers, Wiring
from driftmap.graph.linear import evaluate
from driftmap.graph.ragged import ints, joined, runs, starts_of
from driftmap.graph.splice import Splice
from driftmap.model.arrays import Bools, Floats, Ints


@dataclass(frozen=True, slots=True, eq=False)
class Folded(Claim):
    """What folding leaves in the graph: a place's sum, or the factors of a claim that aren't in a sum."""

    anchors: tuple[PoseKey, ...] = ()  # Of all the whole claim's factors. A sum has none.


_RELEASED = Claim((), Kind.PULL, ())


class Problem(FactorArrays):
    """Nothing but `retune` and `release` changes it."""

    def __init__(self, group: Group, claims: Iterable[Claim]) -> None:
        self.claims = sorted(claims, key=attrgetter("name"))
        self.cache: dict[Any, Any] = {}  # For what others derive from these arrays.
        self.kinds = ints([claim.kind._value_ for claim in self.claims])
        self.misfit = np.array([claim.misfit for claim in self.claims], dtype=float)
        self.redundancy = ints([claim.redundancy for claim in self.claims])
        self.folded = np.array([isinstance(claim, Folded) for claim in self.claims], dtype=bool)
        self.trusted = np.array([claim.trusted for claim in self.claims], dtype=bool)
        self._count_factors(ints([len(claim.factors) for claim in self.claims]))
        factors = [factor for claim in self.claims for factor in claim.factors]
        super().__init__(group, self._wiring(factors), _numbers(factors))
        self._stated_pull = self.pull.copy()

    def revised(self, claims: Collection[Claim]) -> "Problem":
        """The problem of those claims. Only the ones that this problem lacks are read; the rest are copied.

        A sum keeps the pull that `retune` last gave it, which is the best guess at the next.
        """
        new = Problem.__new__(Problem)
        known = ints(map(self.position.get, claims, repeat(-1)))
        fresh = Problem(self.group, compress(claims, (known < 0).tolist()))
        both = self.claims + fresh.claims
        # Two sorted runs, which Python's sort only has to merge.
        source = [*np.sort(known[known >= 0]).tolist(), *range(len(self.claims), len(both))]
        source.sort(key=[claim.name for claim in both].__getitem__)
        new.claims, new.cache, by_claim = [both[i] for i in source], {}, Splice(ints(source))
        for name in "kinds", "misfit", "redundancy", "folded", "trusted":
            setattr(new, name, by_claim.items(getattr(self, name), getattr(fresh, name)))
        new._count_factors(by_claim.items(np.diff(self.factor_start), np.diff(fresh.factor_start)))
        new._splice(self, fresh, by_claim.within(self.factor_start, fresh.factor_start))
        return new

    def _splice(self, old: "Problem", fresh: "Problem", factors: Splice) -> None:
        terms = factors.within(old.term_start, fresh.term_start)
        anchor = factors.items(old.anchor, fresh.anchor + len(old.keys))
        term_node = terms.items(old.term_node, fresh.term_node + len(old.keys))
        pose_count, renumbered = self._merge_nodes(old, fresh, np.concatenate([anchor, term_node]))
        wiring = Wiring(
            pose_count=pose_count,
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

    def _merge_nodes(self, old: "Problem", fresh: "Problem", used: Ints) -> tuple[int, Ints]:
        """Numbers the nodes in use. Returns how many are poses, and each old and then fresh node's number."""
        known = fresh.nodes_in(old)
        kept = np.zeros(len(old.keys) + len(fresh.keys), dtype=bool)
        kept[used] = kept[known[known >= 0]] = True
        kept, unknown = kept[: len(old.keys)], known < 0
        old_keys, new_keys = list(compress(old.keys, kept.tolist())), list(compress(fresh.keys, unknown))
        old_poses, new_poses = int(kept[: old.pose_count].sum()), int(unknown[: fresh.pose_count].sum())
        poses = sorted(old_keys[1:old_poses] + new_keys[:new_poses])
        self._name_nodes([MINE, *poses, *sorted(old_keys[old_poses:] + new_keys[new_poses:])])
        of_fresh, of_old = self.nodes(fresh.keys), np.full(len(old.keys), -1)
        of_old[kept] = np.delete(np.arange(len(self.keys)), of_fresh[unknown])  # They keep their order.
        return old_poses + new_poses, np.concatenate([of_old, of_fresh])

    def _count_factors(self, counts: Ints) -> None:
        self.factor_start, self.claim_of = starts_of(counts), np.repeat(np.arange(len(counts)), counts)

    def _name_nodes(self, keys: list[Key]) -> None:
        self.keys, self.node = keys, dict(zip(keys, range(len(keys)), strict=True))

    def _wiring(self, factors: list[Factor]) -> Wiring:
        """Numbers the nodes."""
        anchors = [factor.anchor for factor in factors]
        poses = {*anchors, *chain.from_iterable([factor.poses for factor in factors])} - {MINE}
        landmarks = set(chain.from_iterable([factor.landmarks for factor in factors]))
        self._name_nodes([MINE, *sorted(poses), *sorted(landmarks)])
        terms = [factor.poses + factor.landmarks for factor in factors]
        return Wiring(
            pose_count=1 + len(poses),
            anchor=self.nodes(anchors),
            terms=ints(map(len, terms)),
            rows=ints([len(factor.target) for factor in factors]),
            polar=np.array([factor.polar for factor in factors], dtype=bool),
            term_node=self.nodes(chain.from_iterable(terms)),
        )

    @cached_property
    def factors(self) -> list[Factor]:
        return [factor for claim in self.claims for factor in claim.factors]

    @cached_property
    def claim_rows(self) -> Ints:
        return np.diff(self.row_start[self.factor_start])

    def release(self, keep: Set[Claim]) -> None:
        """Lets go of the objects of all other claims. Their arrays stay, until a revision leaves them out."""
        vars(self).pop("factors", None)
        for claim in self.position.keys() - keep:
            self.claims[self.position.pop(claim)] = _RELEASED

    def rewired(self, term_node: Ints, copies: Ints) -> "Problem":
        """The same factors with other terms. Extra nodes, after the last, are copies of those landmarks."""
        other = copy.copy(self)
        other.__dict__.pop("layout", None)
        other.cache, other.term_node = {}, np.ascontiguousarray(term_node, dtype=np.int64)
        other.keys = self.keys + [self.keys[node] for node in copies]
        return other

    def retune(self, factors: Mapping[int, Factor], more_pull: Floats) -> None:
        """Adds to the stated pulls, then overwrites the numbers of some factors over landmarks alone."""
        chosen, numbers = ints(factors), _numbers(list(factors.values()))
        points = numbers.landmark_values.reshape(-1, self.group.dim)
        np.add(self._stated_pull, more_pull, out=self.pull)
        self.term_value[runs(self.term_start, chosen), : self.group.dim] = points
        self.root[runs(self.root_start, chosen)] = numbers.root
        self.target[runs(self.row_start, chosen)] = numbers.target
        self.pull[runs(self.column_start, chosen)] = numbers.pull

    def nodes(self, keys: Iterable[Key]) -> Ints:
        return ints(map(self.node.__getitem__, keys))

    def pose_key(self, node: int) -> PoseKey:
        return self.keys[node]  # type: ignore[return-value]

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
        no_weights, unused = np.zeros(len(self.anchor)), np.empty((0, 0))
        return self.per_claim(evaluate(self.layout, self.chart(values), no_weights, unused)[0])


def _numbers(factors: list[Factor]) -> Numbers:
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
