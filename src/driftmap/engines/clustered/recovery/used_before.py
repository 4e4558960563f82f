"""Notices a belief that lacks measurements which an earlier one used."""

from collections.abc import Iterable, Set

import numpy as np

from driftmap.engines.clustered.evidence.raw import Item, RawRecords, is_pull
from driftmap.engines.clustered.identity.attribution import contested_among
from driftmap.engines.clustered.sums.coverage import LAST_SEQ, Coverage, united, without_rows
from driftmap.engines.clustered.sums.held import SIDES
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.packed_rows import NO_ROWS
from driftmap.model.arrays import Ints


class UsedBefore:
    """All that this life's beliefs have used.

    Two things leave on purpose: a life that is cast out, and a pull of release 0.2 that has gone stale.
    """

    def __init__(self, used: Coverage, outcasts: Set[int] = frozenset()) -> None:
        """An earlier life may have left word of what it used, given those outcasts."""
        self._ever, self._pulls, self._outcasts = used, NO_ROWS, outcasts
        self._earlier = NO_ROWS  # Those that were used before the outcasts last changed.

    def dropped_by(
        self, used: Coverage, outcasts: Set[int], retained_records: Iterable[Item]
    ) -> dict[int, Ints]:
        """Takes note of what a new belief uses. Returns the earlier ranges that it lacks, by owner."""
        if outcasts != self._outcasts:
            self._earlier = united([self._earlier, self._ever.rows()])
            self._ever, self._outcasts = Coverage(), outcasts
        lost, self._ever = self._ever.without(used), used.copy()
        self._ever.take(lost)
        self._pulls = united([self._pulls, *(x.account.ranges for x in retained_records if is_pull(x))])
        lacking = Coverage.of(without_rows(lost, self._pulls))
        return {owner: lacking.ranges(owner) for owner in lacking.sizes}

    def stranded(self, holdings: Holdings, raw: RawRecords) -> Ints:
        """What it used until a life was cast out, and is worth waiting for.

        An outcast's own measurements are not, nor is a closure that may have been read against them. Nor is a
        rejection that has fallen with its sum: it may be the outcast's verdict, and adds nothing to the map.
        """
        if not len(self._earlier):
            return NO_ROWS
        outcasts = [(robot, first, LAST_SEQ) for robot, first in sorted(raw.drives.firsts.items())]
        closures = (item.account.ranges for item in contested_among(raw.items(), raw.drives))
        tainted = (held for held in holdings.sums.values() if holdings.is_tainted(held.absorbed))
        rejected = (held.account(side).rejected for held in tainted for side in SIDES)
        gone = united([np.array(outcasts, dtype=np.int64).reshape(-1, 3), *closures, *rejected])
        return without_rows(self._earlier, gone)
