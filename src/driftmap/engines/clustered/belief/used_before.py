"""Notices a belief that lacks measurements which an earlier one used."""

from collections.abc import Set

from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.model.arrays import Ints
from driftmap.model.ranges import without


class UsedBefore:
    """All that this life's beliefs have used. It starts afresh when a life is cast out, which is no loss."""

    def __init__(self) -> None:
        self._ever = Coverage()
        self._outcasts: Set[int] = frozenset()

    def dropped_by(self, used: Coverage, outcasts: Set[int]) -> dict[int, Ints]:
        """Takes note of what a new belief uses. Returns the earlier ranges that it lacks, by owner."""
        if outcasts != self._outcasts:
            self._ever, self._outcasts = Coverage(), outcasts
        self._ever = ever = Coverage.of_all([self._ever.rows(), used.rows()])
        shrunk = (owner for owner, size in ever.sizes.items() if size > used.sizes.get(owner, 0))
        return {owner: without(ever.ranges(owner), used.ranges(owner)) for owner in shrunk}
