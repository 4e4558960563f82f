"""Flooded terms that a belief must leave out, since it would add them to a table that has a tag elsewhere.

A living owner sees the same, and issues that path again, raw. A rigid term is judged as a claim, and a joint
that only amends such claims goes with them.
"""

from collections import defaultdict
from collections.abc import Iterable

from driftmap.engines.clustered.evidence.evidence import Choice
from driftmap.engines.clustered.evidence.raw import Item
from driftmap.engines.clustered.sums.discord import clash
from driftmap.engines.clustered.sums.holdings import Holdings, Side
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.gaussian.factor import Claim


class Clashes:
    """A test takes about a millisecond, so a joint is tested only once a choice adds it to a sum."""

    def __init__(self, holdings: Holdings) -> None:
        self._holdings = holdings
        self._suspects: dict[Item, Shape] = {}
        self._known: dict[tuple[Shape, Shape], bool] = {}
        self._known_before = self._known

    def among(self, items: Iterable[Item]) -> set[Item]:
        """Once for each belief. It returns no joints: see `merged_in`."""
        self._known_before, self._known = self._known, {}
        leaning = ((item, item.shape) for item in items if item.shape and item.needs)
        unsummed = ((item, shape) for item, shape in leaning if not self._holdings.meets(item.rows))
        self._suspects = {item: shape for item, shape in unsummed if len(shape.informed)}
        return {
            item for item, shape in self._suspects.items() if not _is_joint(item) and self._clashes(shape)
        }

    def merged_in(self, choice: Choice) -> set[Item]:
        """Those of the same items that the choice adds to a sum with which they clash."""
        sides = defaultdict[Claim, list[Side]](list)
        for source, _, claims, _ in choice.parts if self._suspects else ():
            if isinstance(source, tuple):
                for claim in claims:
                    sides[claim].append(source)
        return {
            term
            for term, _, claims, _ in (choice.parts if sides else ())
            if isinstance(term, Item) and (shape := self._suspects.get(term))
            for name, side in {side for claim in claims for side in sides.get(claim, ())}
            if self._clash(shape, self._holdings.sums[name].shape(side)) and self._clashes(shape)
        }

    def _clashes(self, term: Shape) -> bool:
        return any(self._clash(term, held.shape()) for _, held in self._holdings.holding(term.informed))

    def _clash(self, term: Shape, table: Shape) -> bool:
        key = term, table  # Each version of a sum is sharper, and may tip the test.
        if key not in self._known:
            self._known[key] = self._known_before[key] if key in self._known_before else clash(*key)
        return self._known[key]


def _is_joint(term: Item) -> bool:
    """It has the steps at the two ends of a piece at most."""
    return term.size <= 2
