"""Lists of links: everyone's newest, and when this robot publishes its own.

A list's span is a count of measurements that its robot has acknowledged, since lists outrun all else.
"""

import math
from collections.abc import Iterator, Mapping
from itertools import accumulate, pairwise

from driftmap.exchange import varints
from driftmap.exchange.flooding.runs import SHORT_TOPIC
from driftmap.exchange.routing.routes import COSTS, LAGGING_COST, NO_ROUTE, Routes
from driftmap.exchange.storage.archive import Source
from driftmap.model.messages import Record
from driftmap.model.spans import Held

LIST_GAP_S = 4.0  # Between one robot's lists, unless a new link joins two groups.
# Lists go before all else on every link, so the whole fleet publishes no more than this many,
MOST_LISTS_PER_S = 100
# and this many for minor changes: a link gained, or a little-used one lost, between robots near without it.
MINOR_LISTS_PER_S = 3
NEAR_HOPS = 2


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

    def source_of(self, owner: int) -> Source | None:
        """The life that made an owner's list."""
        held = self._held.get(owner)
        return (owner, held.life) if held else None

    def is_current(self, source: Source) -> bool:
        return source[0] in self._held and self._held[source[0]].life == source[1]


class Listing:
    """Keeps `routes` up to date with the lists."""

    def __init__(self, robot: int, routes: Routes, lists: Lists) -> None:
        self._robot, self._routes, self._lists = robot, routes, lists
        self._listed: dict[int, int] = {}
        self._newest: Record | None = None
        self._outranked = False  # By a list from one of this robot's earlier lives.
        self._matters = False  # Whether the list is wrong in more than a minor way.
        self._revision = self._count = 0
        self._is_urgent = False
        self.acknowledged: Mapping[int, int] = {}  # By robot. It is another object after each change.
        self._listed_s = self._refreshed_s = -math.inf

    def doubt(self) -> None:
        """Letters are going in circles, as where lost links each seem minor for the others' being listed."""
        self._matters = True

    def announce(self, count: int) -> None:
        """The robot has acknowledged so many measurements."""
        self._is_urgent, self._count = self._is_urgent or count != self._count, count

    def update(
        self, costs: dict[int, int], in_use: list[int], now_s: float, route_gap_s: float
    ) -> Record | None:
        """Given the cost of each link that is up, and which carry much, returns a new list if one is due."""
        newcomers = self._read_lists()
        routes, listed = self._routes, self._listed
        relinked = routes.set_own_links(costs)
        if routes.stale and (relinked or newcomers or now_s >= self._refreshed_s + route_gap_s):
            self._refreshed_s = now_s
            routes.refresh()
        is_urgent = self._outranked or (self._is_urgent and bool(costs))
        if costs == listed and not is_urgent:
            self._matters = False
            return None
        # Others know only the listed links, and the way round by those may go at any time.
        unlisted = (peer for peer in costs if peer not in listed)
        gained = max((routes.distance_through(listed, peer) for peer in unlisted), default=0)
        self._matters = self._matters or gained > NEAR_HOPS or self._misleads(costs, in_use)
        lists_per_s = MOST_LISTS_PER_S if self._matters else MINOR_LISTS_PER_S
        gap_s = max(len(routes.reachable) / lists_per_s, LIST_GAP_S)
        if not (gained == NO_ROUTE or is_urgent or now_s >= self._listed_s + gap_s):
            return None
        self._newest = Record(
            self._robot, SHORT_TOPIC, self._count, self._count, self._revision, _write(costs)
        )
        self._listed, self._listed_s, self._outranked, self._matters = costs, now_s, False, False
        self._revision, self._is_urgent = self._revision + 1, False
        return self._newest

    def _misleads(self, costs: dict[int, int], in_use: list[int]) -> bool:
        """Whether a listed link has changed enough to alter the others' routes.

        All who had a link to a robot may have lost it, and each still lists it. So only neighbours with lower
        ids count as a way round: the lowest of them has none, and once it has said so, nor has the next.
        """
        lower = {peer for peer in costs if peer < self._robot}
        for peer, listed in self._listed.items():
            cost = costs.get(peer, NO_ROUTE)
            if cost != listed and LAGGING_COST in (cost, listed):
                return True
            if cost == NO_ROUTE and self._routes.distance_through(lower, peer) > NEAR_HOPS:
                return True
            if cost > listed and (
                peer in in_use or self._routes.distance(peer) > max(NEAR_HOPS, costs.get(peer, 0))
            ):
                return True
        return False

    def _read_lists(self) -> bool:
        """Returns whether any is from a robot that was out of reach."""
        unread, self._lists.unread = self._lists.unread, {}
        for owner, record in unread.items():
            if owner != self._robot:
                self._routes.set_links(owner, _read(record.body))
            elif record is not self._newest:
                self._outranked, self._revision = True, max(self._revision, record.revision + 1)
        if news := {x: y.first for x, y in unread.items() if y.first != self.acknowledged.get(x, 0)}:
            self.acknowledged = {**self.acknowledged, **news}
        return not self._routes.reachable.issuperset(unread)


def _write(costs: Mapping[int, int]) -> bytes:
    """The steps between neighbours' ids, each with the place of its cost in `COSTS`."""
    steps = pairwise([0, *sorted(costs)])
    return varints.write((peer - before) * len(COSTS) + COSTS.index(costs[peer]) for before, peer in steps)


def _read(body: bytes) -> dict[int, int]:
    steps = varints.read(body)
    peers = accumulate(step // len(COSTS) for step in steps)
    return {peer: COSTS[step % len(COSTS)] for peer, step in zip(peers, steps, strict=True)}
