"""Which neighbour sends this robot an owner's fresh records unasked: the one on the best route to the owner.

Every robot chooses alike, so an owner's records spread along a tree of shortest paths, in one trip a hop and
once to each robot. Where routes are out of date a branch stays dry, and `fetch` makes up for it.
"""

import math
from collections.abc import Mapping
from typing import Protocol

import numpy as np

from driftmap.exchange.flooding.scans import NO_FEEDER
from driftmap.exchange.flooding.streams import Streams
from driftmap.exchange.routing.listing import Lists
from driftmap.exchange.routing.routes import NO_ROUTE, Routes

# Neighbours learn of an owner's route later than this robot does, and until then depend on its offers.
NEWLY_FED_S = 3.0
_STALLED_COST = NO_ROUTE // 2
MAX_FED_SOURCES = 8000  # A bit for each must fit in a datagram. Later sources are only offered and asked for.


class Feeder(Protocol):
    stalled: bool

    @property
    def is_relay(self) -> bool: ...

    def follow(self, source: int, following: bool) -> None: ...


class Feeders:
    """Keeps `streams.feeders`. Only the life that made an owner's live list of links has one."""

    def __init__(self, streams: Streams, routes: Routes, lists: Lists, peers: Mapping[int, Feeder]) -> None:
        self._streams, self._routes, self._lists, self._peers = streams, routes, lists, peers
        self.stale = False
        self._fed_from_s: dict[int, float] = {}  # By source: from when its tree can be relied on.
        self._places = np.zeros(0, np.int64)  # By source: the owner's place in the routes, or 0.
        self._lives_seen = -1
        self._grounds: tuple[int, list[int]] | None = None

    def is_fed(self, source: int, now_s: float) -> bool:
        """Whether the neighbours can be expected to have feeders for a source."""
        return now_s >= self._fed_from_s.get(source, math.inf)

    def review(self, now_s: float) -> None:
        """Choose again if the routes have changed, or a neighbour that was passed over has recovered."""
        grounds = self._routes.refreshes, [robot for robot, peer in self._peers.items() if peer.stalled]
        if grounds != self._grounds:
            self._grounds = grounds
            self.choose(now_s)

    def choose(self, now_s: float) -> None:
        streams, routes = self._streams, self._routes
        if self.stale:
            self.stale, self._grounds = False, None
        if self._lives_seen != self._lists.lives or len(self._places) != len(streams.sources):
            self._lives_seen = self._lists.lives
            places = [routes.place(s[0]) if self._lists.is_current(s) else 0 for s in streams.sources]
            self._places = np.array(places)
            self._places[MAX_FED_SOURCES:] = 0
        before = np.array(streams.feeders)
        after = self._best(before)
        for source in np.flatnonzero(before != after).tolist():
            self._move(source, int(after[source]), now_s)

    def drop(self, robot: int, now_s: float) -> None:
        """Its session has ended, and with it all that it was told."""
        for source in np.flatnonzero(np.array(self._streams.feeders) == robot).tolist():
            self._move(source, NO_FEEDER, now_s)
        self.stale = True

    def _best(self, before: np.ndarray) -> np.ndarray:
        robots, costs = self._routes.costs_by_neighbour()
        usable = [robot in self._peers for robot in robots]
        if not any(usable):
            return np.full(len(before), NO_FEEDER)
        places = np.where(self._places < len(costs), self._places, 0)
        ids, costs = np.array(robots)[usable], costs[:, usable][places]
        # A stalled link stays in use for those who have no other way, as it may only be flapping.
        costs = costs + _STALLED_COST * np.array([self._peers[robot].stalled for robot in ids.tolist()])
        least = costs.min(axis=1)
        tied = costs == least[:, None]
        # Among equals, a relay, and the one that could feed the most: that makes for few and full datagrams.
        relays = np.array([self._peers[robot].is_relay for robot in ids.tolist()])
        liking = tied.sum(axis=0) * (1 + 3 * relays) * (2 + (before[:, None] == ids))
        return np.where((least < NO_ROUTE) & (places > 0), ids[(tied * liking).argmax(axis=1)], NO_FEEDER)

    def _move(self, source: int, robot: int, now_s: float) -> None:
        feeders = self._streams.feeders
        if feeders[source] in self._peers:
            self._peers[feeders[source]].follow(source, False)
        feeders[source] = robot
        if robot == NO_FEEDER:
            del self._fed_from_s[source]
        else:
            self._peers[robot].follow(source, True)
            self._fed_from_s.setdefault(source, now_s + NEWLY_FED_S)
