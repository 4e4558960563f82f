"""A robot's list of its own links: when to publish it, and what to do with everyone else's."""

import math
from collections.abc import Mapping
from itertools import accumulate, pairwise

import msgspec

from driftmap.exchange.routes import MAX_LINKS, NO_ROUTE, SHAKY_COST, STEADY_COST, Routes
from driftmap.exchange.wire import encode
from driftmap.model.messages import Record

LINKS_TOPIC = 16
LIST_GAP_S = 4.0  # Between one robot's lists, unless a new link joins two groups.

_decode_steps = msgspec.msgpack.Decoder(list[int]).decode


class Listing:
    """Keeps `routes` up to date with the lists."""

    def __init__(self, robot: int, routes: Routes) -> None:
        self._robot, self._routes = robot, routes
        self._listed: dict[int, int] = {}
        self._newest: Record | None = None
        self._outranked = False  # By a list from one of this robot's earlier lives.
        self._revision = 0
        self._listed_s = self._refreshed_s = -math.inf

    def take(self, record: Record) -> None:
        if record.owner != self._robot:
            self._routes.set_links(record.owner, _read(record.body))
        elif record != self._newest:
            self._outranked, self._revision = True, max(self._revision, record.revision + 1)

    def update(self, costs: dict[int, int], now_s: float, route_gap_s: float) -> Record | None:
        """Given the cost of each link that is up, returns a new list if one is due."""
        joins = any(peer not in self._listed and self._routes.distance(peer) == NO_ROUTE for peer in costs)
        relinked = self._routes.set_own_links(costs)
        if self._routes.stale and (relinked or now_s >= self._refreshed_s + route_gap_s):
            self._refreshed_s = now_s
            self._routes.refresh()
        if not (joins or self._outranked or (costs != self._listed and now_s >= self._listed_s + LIST_GAP_S)):
            return None
        self._newest = Record(self._robot, LINKS_TOPIC, 0, 0, self._revision, _write(costs))
        self._listed, self._listed_s, self._outranked = costs, now_s, False
        self._revision += 1
        return self._newest


def _write(costs: Mapping[int, int]) -> bytes:
    """The steps between neighbours' ids, each with a bit for a shaky link."""
    steps = pairwise([0, *sorted(costs)])
    return encode([(peer - before) * 2 + (costs[peer] == SHAKY_COST) for before, peer in steps])


def _read(body: bytes) -> dict[int, int]:
    try:
        steps = _decode_steps(body)[:MAX_LINKS]
    except msgspec.DecodeError:
        return {}
    peers = accumulate(step >> 1 for step in steps)
    return {peer: SHAKY_COST if step & 1 else STEADY_COST for peer, step in zip(peers, steps, strict=True)}
