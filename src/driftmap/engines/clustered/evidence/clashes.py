"""Flooded terms that a belief must leave out, since it would add them to a table that has a tag elsewhere.

A living owner sees the same, and issues that path again, raw. A rigid term is judged as a claim, and a joint
that only amends such claims goes with them.
"""

from collections.abc import Iterable, Set

from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.evidence.raw import Item
from driftmap.engines.clustered.sums.discord import clash
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.shape import Shape


class Clashes:
    def __init__(self, holdings: Holdings) -> None:
        self._holdings = holdings
        self._known: dict[tuple[Shape, Shape], bool] = {}

    def among(self, items: Iterable[Item]) -> set[Item]:
        holdings, known, self._known = self._holdings, self._known, {}
        terms = [(item, item.shape) for item in items if item.shape and not holdings.meets(item.rows)]
        clashing = set()
        for item, shape in ((item, shape) for item, shape in terms if item.needs and len(shape.informed)):
            for _, held in holdings.holding(shape.informed):
                key = shape, held.shape()  # Each version of a sum is sharper, and may tip the test.
                self._known[key] = known[key] if key in known else clash(*key)
                clashing |= {item} if self._known[key] else set()
        return clashing


def is_joint(term: Item) -> bool:
    """It has the steps at the two ends of a piece at most."""
    return term.size <= 2


def merged_in(choice: Choice, terms: Set[Item]) -> set[Item]:
    """Those that the choice adds to a sum with which they clash."""
    sums = [(x.source, set(x.claims)) for x in choice.parts if isinstance(x.source, tuple)] if terms else []
    return {
        term
        for term, _, claims, _ in choice.parts
        if isinstance(term, Item) and term.shape and term in terms
        for (name, side), theirs in sums
        if not theirs.isdisjoint(claims) and clash(term.shape, choice.holdings.sums[name].shape(side))
    }
