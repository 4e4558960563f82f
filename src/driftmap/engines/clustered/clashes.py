"""Flooded terms that a belief must leave out, since it would add them to a table that has a tag elsewhere.

A living owner sees the same, and issues that path again, raw. A rigid term is judged as a claim.
"""

from collections.abc import Iterable

from driftmap.engines.clustered.raw import Item
from driftmap.engines.clustered.sums.discord import clash
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.sums.shape import Shape


class Clashes:
    def __init__(self, holdings: Holdings) -> None:
        self._holdings = holdings
        self._known: dict[tuple[Shape, int, int], bool] = {}

    def among(self, items: Iterable[Item]) -> set[Item]:
        holdings, known, self._known = self._holdings, self._known, {}
        terms = [(item, item.shape) for item in items if item.shape and not holdings.meets(item.rows)]
        clashing = set()
        for item, shape in ((item, shape) for item, shape in terms if item.needs and len(shape.informed)):
            for _, held in holdings.holding(shape.informed):
                key = shape, held.name, held.landmark_count  # A sum takes no term that moves a tag.
                self._known[key] = known[key] if key in known else clash(shape, held.shape())
                clashing |= {item} if self._known[key] else set()
        return clashing
