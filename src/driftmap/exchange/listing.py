"""Lists of links: everyone's newest, and when this robot publishes its own."""

import math
from collections.abc import Iterator, Mapping
from itertools import accumulate, pairwise

from driftmap.exchange import varints
from driftmap.exchange.archive import Source
from driftmap.exchange.routes import MAX_LINKS, NO_ROUTE, SHAKY_COST, STEADY_COST, Routes
from driftmap.exchange.spans import Held
from driftmap.model.messages import Record

LIST_GAP_S = 4.0  # Between one robot's lists, unless a new link joins two groups.


class Lists:
    """Each owner's highest list, which is all that is kept of the streams that carry them."""

    def __init__(self) -> None:
        self.unread: dict[int, Record] = {}  # By owner.
        self.lives = 0  # Goes up whenever an owner's list comes from another life than its last.
        self._held: dict[int, Held] = {}

    def put(self, new: Held) -> bool:
        owner = new.record.owner
        old = self._held.get(owner)
        if old and (old.record.rank, old.life) >= (new.record.rank, new.life):
            return False
        self.lives += old is None or old.life != new.life
        self._held[owner], self.unread[owner] = new, new.record
        return True

    def read(self, source: Source, cell: int) -> Iterator[Held]:
        if self.is_current(source) and self._held[source[0]].stop > cell:
            yield self._held[source[0]]

    def is_current(self, source: Source) -> bool:
        return source[0] in self._held and self._held[source[0]].life == source[1]


class Listing:
    """Keeps `routes` up to date with the lists."""

    def __init__(self, robot: int, routes: Routes, lists: Lists) -> None:
        self._robot, self._routes, self._lists = robot, routes, lists
        self._listed: dict[int, int] = {}
        self._newest: Record | None = None
        self._outranked = False  # By a list from one of this robot's earlier lives.
        self._revision = 0
        self._listed_s = self._refreshed_s = -math.inf

    def update(self, costs: dict[int, int], now_s: float, route_gap_s: float) -> Record | None:
        """Given the cost of each link that is up, returns a new list if one is due."""
        self._read_lists()
        joins = any(peer not in self._listed and self._routes.distance(peer) == NO_ROUTE for peer in costs)
        relinked = self._routes.set_own_links(costs)
        if self._routes.stale and (relinked or now_s >= self._refreshed_s + route_gap_s):
            self._refreshed_s = now_s
            self._routes.refresh()
        if not (joins or self._outranked or (costs != self._listed and now_s >= self._listed_s + LIST_GAP_S)):
            return None
        self._newest = Record(self._robot, 0, 0, 0, self._revision, _write(costs))
        self._listed, self._listed_s, self._outranked = costs, now_s, False
        self._revision += 1
        return self._newest

    def _read_lists(self) -> None:
        unread, self._lists.unread = self._lists.unread, {}
        for owner, record in unread.items():
            if owner != self._robot:
                self._routes.set_links(owner, _read(record.body))
            elif record is not self._newest:
                self._outranked, self._revision = True, max(self._revision, record.revision + 1)


def _write(costs: Mapping[int, int]) -> bytes:
    """The steps between neighbours' ids, each with a bit for a shaky link."""
    steps = pairwise([0, *sorted(costs)])
    return varints.write((peer - before) * 2 + (costs[peer] == SHAKY_COST) for before, peer in steps)


def _read(body: bytes) -> dict[int, int]:
    steps = varints.read(body)[:MAX_LINKS]
    peers = accumulate(step >> 1 for step in steps)
    return {peer: SHAKY_COST if step & 1 else STEADY_COST for peer, step in zip(peers, steps, strict=True)}
