"""Whether a robot holds all that its neighbours held a moment ago.

While the fleet works something is always on its way, so the robot notes what is on offer, and sees how soon
it holds all of that.
"""

import math
from collections.abc import Sequence

import numpy as np

from driftmap.exchange.flooding.scans import LANES, ROUTE_LANE
from driftmap.exchange.flooding.streams import Streams
from driftmap.exchange.peer import Peer
from driftmap.exchange.summing.ledger import Ledger

WITHIN_S, SHARED_WITHIN_S = 4.0, 12.0  # On a shared channel everything takes longer.


class Sync:
    def __init__(self, streams: Streams, ledger: Ledger, within_s: float) -> None:
        self._streams, self._ledger, self._within_s = streams, ledger, within_s
        self.holds = False
        self.has_caught_up = False  # With what its neighbours held at some moment, however long ago.
        self.strangers: list[Peer] = []  # From other groups, whose first offers are still to come.
        self._cells = np.zeros(0, np.int64)  # What was on offer at `_noted_s`: by stream,
        self._versions: dict[int, int] = {}  # and by sum.
        self._noted_s = self._held_s = -math.inf

    def doubt(self, stranger: Peer) -> None:
        """A session has opened with a robot that was out of reach, and may hold anything."""
        self.strangers.append(stranger)

    def review(self, up: Sequence[Peer], now_s: float) -> None:
        is_unknown = bool(self.strangers) or not any(peer.introduced for peer in up)
        self.strangers = [peer for peer in self.strangers if peer in up and not peer.introduced]
        if is_unknown:
            self._noted_s = self._held_s = -math.inf
        if not self.strangers and any(peer.introduced for peer in up):
            self._catch_up(self._ledger.lacking(), now_s)
        self.holds = now_s <= self._held_s + self._within_s
        self.has_caught_up = self._held_s > -math.inf

    def _catch_up(self, lacking: dict[int, int], now_s: float) -> None:
        streams, versions = self._streams, self._ledger.versions
        lagging = np.greater(streams.best, streams.have)
        lagging[ROUTE_LANE::LANES] = False
        if self._noted_s > -math.inf:
            count = len(self._cells)
            if (lagging[:count] & (self._cells > streams.have[:count])).any():
                return
            if any(versions.get(sum_, 0) < self._versions.get(sum_, 0) for sum_ in lacking):
                return
        self._held_s = self._noted_s if lacking or lagging.any() else now_s
        self._cells, self._versions, self._noted_s = np.array(streams.best), lacking, now_s
