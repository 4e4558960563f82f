"""What goes first on a full link.

1. LISTS: lists of links.
2. FRESH: streams that lag by about one flush, and a backlog that is short.
3. EXPRESS: express records of owners that have been out of reach, or of whom there is a backlog.
4. RECENT: other express records, and larger flushes.
5. BACKLOG: the rest, but for
6. POSTPONED: the backlog of owners that the engine can do without for now.

The asker ranks what it asks for. A feeder ranks what it sends unasked by its own lights.
"""

import math

import numpy as np

from driftmap.exchange.flooding.runs import CELL_BYTES
from driftmap.exchange.flooding.scans import (
    BACKLOG,
    EXPRESS,
    FRESH,
    LANES,
    LISTS,
    POSTPONED,
    RECENT,
    RECORD_LANE,
)
from driftmap.exchange.flooding.streams import Streams

SHORT_BYTES = 25_000  # Two seconds of a link.
# A long backlog that trickles in from far away always looks short, so only this much goes ahead of its rank.
SHORT_BYTES_PER_S = 1200
RETURNED_FOR_S = 60.0


class Ranking:
    """Keeps `streams.ranks`."""

    def __init__(self, streams: Streams) -> None:
        self._streams = streams
        self._postponed: frozenset[int] = frozenset()
        self._reachable: frozenset[int] = frozenset()
        self._returned_s: dict[int, float] = {}  # By owner, the earliest first.
        self._is_short = True
        self._credit_bytes, self._credited_s = float(SHORT_BYTES), -math.inf
        self._ranked = 0  # Sources.

    def postpone(self, owners: frozenset[int]) -> bool:
        """Returns whether that changes anything."""
        if owners == self._postponed:
            return False
        self._postponed = self._streams.postponed = owners
        self._rank()
        return True

    def note_reach(self, reachable: frozenset[int], now_s: float) -> None:
        returned_s = self._returned_s
        expired = bool(returned_s) and next(iter(returned_s.values())) < now_s - RETURNED_FOR_S
        if expired or reachable is not self._reachable or self._ranked != len(self._streams.sources):
            since_s = now_s - RETURNED_FOR_S
            self._returned_s = {r: s for r, s in returned_s.items() if s >= since_s and r in reachable}
            self._returned_s.update(dict.fromkeys(reachable - self._reachable, now_s))
            self._reachable = reachable
            self._rank()

    def weigh_backlog(self, now_s: float) -> bool:
        """Returns whether it has just become short."""
        streams = self._streams
        credit_bytes = min(self._credit_bytes + SHORT_BYTES_PER_S * (now_s - self._credited_s), SHORT_BYTES)
        self._credit_bytes, self._credited_s = credit_bytes - streams.promoted_cells * CELL_BYTES, now_s
        streams.promoted_cells = 0
        awaited = np.frombuffer(streams.ranks, np.uint8)[RECORD_LANE::LANES] != POSTPONED
        is_short = bool(streams.lag_cells()[awaited, RECORD_LANE].sum() * CELL_BYTES <= self._credit_bytes)
        if is_short == self._is_short:
            return False
        self._is_short = is_short
        self._rank()
        return is_short

    def _rank(self) -> None:
        ranks, usual = bytearray(), FRESH if self._is_short else BACKLOG
        for owner, _ in self._streams.sources:
            was_away = owner in self._returned_s or owner not in self._reachable
            ranks.extend(
                (POSTPONED if owner in self._postponed else usual, EXPRESS if was_away else RECENT, LISTS)
            )
        self._streams.ranks, self._ranked = ranks, len(self._streams.sources)
