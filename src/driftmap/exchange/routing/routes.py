"""Who can be reached and through which neighbour, from every robot's list of its links.

A link counts only if both ends list it, so the stale list of a robot that has died or left leads nowhere.
"""

from collections.abc import Container, Mapping

import numpy as np
from numpy.typing import NDArray

from driftmap.system.compiling import compiled_for

STEADY_COST, SHAKY_COST = 1, 4
# Each link of a robot that is far behind costs this much more. So routes avoid it if they can, and a distance
# shows whether they could not.
_LAG_COST = 4096
LAGGING_COST = _LAG_COST + STEADY_COST
COSTS = *range(STEADY_COST, SHAKY_COST + 1), LAGGING_COST
NO_ROUTE = 2**30
HELD_UP_SHARE = 0.1
NEAR_HOPS = 4  # The robots that one has lately met send their terms to custodians within about so many.
LARGE_GROUP = 24  # Robots. In a smaller one, every link is a good part of all that there are.

Table = NDArray[np.int32]


# The signature makes it load on import, and so before a fleet forks.
@compiled_for("int32[:, :](int32[:, :], int32[:, :], int32[:], int32[:])", nogil=True)
def _distances(ends: Table, costs: Table, degrees: Table, starts: Table) -> Table:
    """From each start to every robot, never through robot 0, by relaxing a queue of robots."""
    count = len(degrees)
    agreed = np.zeros((count, ends.shape[1]), np.int32)
    for a in range(1, count):
        for i in range(degrees[a]):
            b = ends[a, i]
            for j in range(degrees[b]):
                if ends[b, j] == a:
                    agreed[a, i] = max(costs[a, i], costs[b, j])
                    break
    found = np.full((len(starts), count), NO_ROUTE, np.int32)
    queue, queued = np.empty(count, np.int32), np.zeros(count, np.bool_)
    for column, start in enumerate(starts):
        distance = found[column]
        distance[start], queue[0], head, size = 0, start, 0, 1
        while size:
            a = queue[head]
            head, size, queued[a] = (head + 1) % count, size - 1, False
            for i in range(degrees[a]):
                b = ends[a, i]
                if agreed[a, i] and distance[a] + agreed[a, i] < distance[b]:
                    distance[b] = distance[a] + agreed[a, i]
                    if not queued[b]:
                        queue[(head + size) % count], queued[b] = b, True
                        size += 1
    return found.T


class Routes:
    """The graph of links as this robot knows it. Answers change only in `refresh`."""

    def __init__(self, robot: int) -> None:
        self.reachable = self.near = frozenset([robot])
        self.stale = False
        self.held_up = False  # Whether a good share of the group is heard only through robots that lag.
        # Whether a robot in reach lists one that is not, whose own list may be on its way.
        self.has_loose_ends = False
        self.refreshes = 0
        self.lists: dict[int, Mapping[int, int]] = {}  # By robot: the cost of each link that it lists.
        self.near_changes = 0  # Goes up with every list from a neighbour.
        self._ids = [robot]
        self._places = {robot: 0}
        self._ends = np.zeros((16, 16), np.int32)
        self._costs = np.zeros((16, 16), np.int32)
        self._degrees = np.zeros(16, np.int32)
        self._own: dict[int, int] = {}
        self._neighbours: list[tuple[int, int]] = []  # With each link's cost.
        self._onward = self._totals = np.zeros((1, 0), np.int32)  # By destination, then neighbour.
        self._best = [0]
        self._in_reach = b""

    def set_own_links(self, costs: dict[int, int]) -> bool:
        """Returns whether they have changed."""
        changed, self._own = costs != self._own, costs
        self.stale |= changed
        return changed

    def set_links(self, owner: int, costs: Mapping[int, int]) -> None:
        place, ends = self.place(owner), [self.place(peer) for peer in costs]
        self.lists[owner] = costs
        self.near_changes += owner in self._own
        if (more := len(ends) - self._ends.shape[1]) > 0:
            self._ends, self._costs = (np.pad(x, ((0, 0), (0, more))) for x in (self._ends, self._costs))
        if place:
            self._ends[place, : len(ends)] = ends
            self._costs[place, : len(ends)] = list(costs.values())
            self._degrees[place] = len(ends)
            self.stale = True

    def refresh(self) -> None:
        self.stale = False
        self.refreshes += 1
        self._neighbours = list(self._own.items())
        starts = np.array([self.place(peer) for peer in self._own], np.int32)
        self._onward = _distances(self._ends, self._costs, self._degrees[: len(self._ids)], starts)
        self._totals = self._onward + np.array(list(self._own.values()), np.int32)
        best = self._totals.min(axis=1, initial=NO_ROUTE)
        best[0] = 0
        self._best = best.tolist()
        in_reach = np.flatnonzero(best < NO_ROUTE)
        self.held_up = bool(np.count_nonzero(best[in_reach] >= 2 * _LAG_COST) > HELD_UP_SHARE * len(in_reach))
        near = in_reach[best[in_reach] % _LAG_COST <= NEAR_HOPS]
        self.near = frozenset([self._ids[place] for place in near.tolist()])
        is_listed = np.arange(self._ends.shape[1]) < self._degrees[in_reach, None]
        self.has_loose_ends = bool((best[self._ends[in_reach][is_listed]] == NO_ROUTE).any())
        if in_reach.tobytes() != self._in_reach:
            self._in_reach = in_reach.tobytes()
            self.reachable = frozenset([self._ids[place] for place in in_reach.tolist()])

    @property
    def is_large(self) -> bool:
        return len(self.reachable) > LARGE_GROUP

    def distance(self, robot: int) -> int:
        """In hops, with a shaky or crowded link counting as several; NO_ROUTE if out of reach."""
        cost = self._cost(robot)
        return cost if cost == NO_ROUTE else cost % _LAG_COST

    def distance_through(self, neighbours: Container[int], robot: int) -> int:
        """The same by way of those neighbours only."""
        place = self._places.get(robot, NO_ROUTE)
        totals = (
            zip(self._neighbours, self._totals[place].tolist(), strict=True)
            if place < len(self._best)
            else ()
        )
        cost = min((total for (peer, _), total in totals if peer in neighbours), default=NO_ROUTE)
        return NO_ROUTE if cost >= NO_ROUTE else cost % _LAG_COST

    def _cost(self, robot: int) -> int:
        place = self._places.get(robot, NO_ROUTE)
        return self._best[place] if place < len(self._best) else NO_ROUTE

    def costs_by_neighbour(self) -> tuple[list[int], Table]:
        """The neighbours, and the distance through each to the robot at each `place`."""
        return [peer for peer, _ in self._neighbours], self._totals

    def hops(self) -> dict[int, int]:
        """The `distance` of each robot in reach."""
        return {
            r: cost % _LAG_COST for r, cost in zip(self._ids, self._best, strict=False) if cost < NO_ROUTE
        }

    def choices(self, robot: int) -> list[tuple[int, int, bool]]:
        """The neighbours that are no further from a robot: id, extra cost, and whether strictly nearer."""
        best = self._cost(robot)
        if best == NO_ROUTE:
            return []
        onward = zip(self._neighbours, self._onward[self._places[robot]].tolist(), strict=True)
        return [(peer, cost + rest - best, rest < best) for (peer, cost), rest in onward if rest <= best]

    def place(self, robot: int) -> int:
        if robot not in self._places:
            self._places[robot] = len(self._ids)
            self._ids.append(robot)
            if len(self._ids) > len(self._degrees):
                self._ends, self._costs, self._degrees = (
                    np.concatenate([table, np.zeros_like(table)])
                    for table in (self._ends, self._costs, self._degrees)
                )
        return self._places[robot]
