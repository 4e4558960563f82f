"""Notices a belief that lacks measurements which an earlier one used."""

from collections.abc import Iterable, Set

from driftmap.engines.clustered.evidence.raw import Item, is_pull
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.model.arrays import Ints
from driftmap.model.ranges import without


class UsedBefore:
    """All that this life's beliefs have used.

    Two things leave on purpose: a life that is cast out, and a pull of release 0.2 that has gone stale.
    """

    def __init__(self) -> None:
        self._ever, self._pulls = Coverage(), Coverage()
        self._outcasts: Set[int] = frozenset()

    def dropped_by(self, used: Coverage, outcasts: Set[int], relics: Iterable[Item]) -> dict[int, Ints]:
        """Takes note of what a new belief uses. Returns the earlier ranges that it lacks, by owner."""
        if outcasts != self._outcasts:
            self._ever, self._outcasts = Coverage(), outcasts
        self._ever = ever = Coverage.of_all([self._ever.rows(), used.rows()])
        self._pulls = Coverage.of_all([self._pulls.rows(), *(x.account.ranges for x in relics if is_pull(x))])
        kept = Coverage.of_all([used.rows(), self._pulls.rows()])
        shrunk = (owner for owner, size in ever.sizes.items() if size > used.sizes.get(owner, 0))
        return {owner: without(ever.ranges(owner), kept.ranges(owner)) for owner in shrunk}
