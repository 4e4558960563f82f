"""The radio graph: who is connected, over how many hops, and the least time that settling could take."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, combinations

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import shortest_path

from driftmap.audit.observed import Traffic
from driftmap.audit.solving.ties import components
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.source import LinkEvent

_HEADER_BYTES = 28
_CUT_ROOTS = 64
FLAP_S = 5  # Robots apart for less than this count as connected throughout.


class Network:
    """The links that carry anything between these robots. Of several events for one pair, the last counts."""

    def __init__(self, robots: Iterable[int], links: Iterable[LinkEvent] | None) -> None:
        self.robots = sorted(robots)
        self._index = {robot: n for n, robot in enumerate(self.robots)}
        if links is None:
            links = (LinkEvent(0.0, a, b, True) for a, b in combinations(self.robots, 2))
        latest = {frozenset((link.a, link.b)): link for link in links}
        up = [e for pair, e in latest.items() if len(pair) == 2 and pair <= self._index.keys() and carries(e)]
        self._up = up
        self._ends = np.array([(self._index[e.a], self._index[e.b]) for e in up], dtype=np.int64).reshape(
            -1, 2
        )
        self._bytes_per_s = np.array([e.kbps * 125 for e in up])
        self._delay_s = np.array([e.delay for e in up])

    def groups(self) -> list[list[int]]:
        """The connected groups, largest first."""
        if not self.robots:
            return []
        labels, robots = components(len(self.robots), *self._ends.T), np.array(self.robots)
        return sorted(
            (robots[labels == label].tolist() for label in np.unique(labels)), key=len, reverse=True
        )

    def among(self, robots: Iterable[int]) -> "Network":
        return Network(robots, self._up)

    def hops(self, group: Sequence[int]) -> int:
        """How many hops apart the group's two furthest robots are."""
        rows = [self._index[robot] for robot in group]
        return int(self._distances(np.ones(len(self._ends)), rows)[:, rows].max())

    def crossing_s(self, body_bytes: int = 0) -> float:
        """The time that one packet needs between the furthest two connected robots."""
        hops_s = (_HEADER_BYTES + body_bytes) / self._bytes_per_s + self._delay_s
        times_s = self._distances(hops_s, range(len(self.robots)))
        return float(times_s[np.isfinite(times_s)].max(initial=0.0))

    def rates(self) -> dict[frozenset[int], float]:
        """By pair of linked robots, the bytes a second each way."""
        return {frozenset((link.a, link.b)): link.kbps * 125 for link in self._up}

    def tightest_cut_s(self, traffic: Sequence[Traffic]) -> float:
        """The longest that the bytes sent while settling need to cross a cut, with all its links in use.

        The cuts tried are each robot alone, and every prefix of the robots by hop count from a root.
        """
        count, index = len(self.robots), self._index
        flows = [(index[t.a], index[t.b], t.settling_bytes) for t in traffic if {t.a, t.b} <= index.keys()]
        if not flows or not len(self._ends):
            return 0.0
        senders, recipients, sent = np.array(flows).T
        worst_s = _longest_s(np.bincount(recipients, sent, count), self.inflows())
        for order, bytes_per_s in self.sweeps(_CUT_ROOTS):
            rank = np.argsort(order)
            worst_s = max(
                worst_s, _longest_s(_across(count, rank[senders], rank[recipients], sent), bytes_per_s)
            )
        return worst_s

    def inflows(self) -> Floats:
        """The bytes a second that can reach each robot."""
        return np.bincount(self._ends.ravel(), np.repeat(self._bytes_per_s, 2), len(self.robots)).astype(
            float
        )

    def sweeps(self, roots: int) -> Iterator[tuple[Ints, Floats]]:
        """Orders of the robots, to and from so many roots, and the bytes a second into each prefix."""
        count = len(self.robots)
        pairs, rates = np.concatenate([self._ends, self._ends[:, ::-1]]), np.tile(self._bytes_per_s, 2)
        chosen = np.unique(np.linspace(0, count - 1, roots).astype(int))
        for hops in self._distances(np.ones(len(self._ends)), chosen):
            for order in (outwards := np.argsort(hops, kind="stable")), outwards[::-1]:
                rank = np.argsort(order)
                yield order, _across(count, rank[pairs[:, 0]], rank[pairs[:, 1]], rates)

    def _distances(self, lengths: Floats, roots: Iterable[int]) -> Floats:
        count = len(self.robots)
        if not count:
            return np.empty((0, 0))
        graph = sparse.csr_matrix((lengths, tuple(self._ends.T)), shape=(count, count))
        return shortest_path(graph, method="D", directed=False, indices=list(roots))


class History:
    """The radio groups, second by second: `labels` has a row for each, with a label for each robot."""

    def __init__(
        self,
        robots: Iterable[int],
        changes: Sequence[tuple[float, LinkEvent]],
        links: Sequence[LinkEvent] | None,
    ) -> None:
        """With no `changes`, the `links` were up throughout."""
        self.robots = sorted(robots)
        self.start_s = min((t for t, _ in changes), default=0.0)
        index, count = {robot: n for n, robot in enumerate(self.robots)}, len(self.robots)
        if not changes and links is None:
            self.labels: Ints = np.zeros((1, count), dtype=np.int64)
            return
        changes = changes or [(0.0, link) for link in links or ()]
        events = (link for _, link in changes)
        rows = ((index.get(link.a, -1), index.get(link.b, -1), carries(link)) for link in events)
        a, b, is_up = np.fromiter(chain.from_iterable(rows), np.int32, 3 * len(changes)).reshape(-1, 3).T
        low, high = np.minimum(a, b).astype(np.int64), np.maximum(a, b)
        pairs, which = np.unique(np.where(low < 0, 0, low * count + high), return_inverse=True)
        times_s = np.maximum.accumulate(np.fromiter((t for t, _ in changes), float, len(changes)))
        seconds = self.start_s + np.arange(int(times_s.max(initial=self.start_s) - self.start_s) + FLAP_S + 2)
        up, done = np.zeros(len(pairs), dtype=bool), 0
        self.labels = np.empty((len(seconds), count), dtype=np.int64)
        for second, due in enumerate(np.searchsorted(times_s, seconds, side="right").tolist()):
            if due > done or not second:
                up[which[done:due]], done = is_up[done:due], due  # Of several, the last counts.
                labels = components(count, *np.divmod(pairs[up], count))
            self.labels[second] = labels

    def second_of(self, at_s: float) -> int:
        return min(max(int(at_s - self.start_s), 0), len(self.labels) - 1)

    def connected_throughout(self, robot: int, start_s: float, end_s: float) -> Bools:
        """Which robots were in this one's group at every second of that time, and at those next to it."""
        labels = self.labels[self.second_of(start_s) : self.second_of(end_s + 1) + 1]
        return (labels == labels[:, [self.robots.index(robot)]]).all(axis=0)

    def connected_since_s(self, robot: int, at_s: float) -> Floats:
        """When each robot's last long separation from this one ended; infinite if it lasts."""
        now = self.second_of(at_s)
        apart = self.labels[: now + 1] != self.labels[: now + 1, [self.robots.index(robot)]]
        padded = np.concatenate([np.zeros((1, apart.shape[1]), bool), apart[[0] * (FLAP_S - 1)], apart])
        seconds = np.cumsum(padded, axis=0, dtype=np.int32)
        long_apart = seconds[FLAP_S:] - seconds[:-FLAP_S] == FLAP_S
        ended_s = self.start_s + now + 1 - long_apart[::-1].argmax(axis=0)
        return np.where(long_apart[-1], np.inf, np.where(long_apart.any(axis=0), ended_s, -np.inf))


def carries(link: LinkEvent) -> bool:
    return link.up and link.loss < 1 and link.kbps > 0


def groups_of(robots: Iterable[int], links: Iterable[LinkEvent] | None) -> list[list[int]]:
    """The connected groups of these robots, largest first. None links every pair."""
    return Network(robots, links).groups()


def _across(count: int, start: Ints, end: Ints, weights: Floats) -> Floats:
    """For each k, the weight of the arcs from a rank up to k to a rank beyond it."""
    forwards = np.where(start < end, weights, 0.0)
    return np.cumsum(np.bincount(start, forwards, count) - np.bincount(end, forwards, count))


def _longest_s(sent: np.ndarray, bytes_per_s: np.ndarray) -> float:
    open_ = bytes_per_s > 1e-3
    return float((sent[open_] / bytes_per_s[open_]).max(initial=0.0))
