"""The radio graph: who is connected, over how many hops, and the least time that settling could take."""

from collections.abc import Iterable, Sequence
from itertools import combinations

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import shortest_path

from driftmap.audit.observed import Traffic
from driftmap.audit.solving.ties import components
from driftmap.model.arrays import Floats, Ints
from driftmap.model.source import LinkEvent

_PACKET_BYTES = 1200
_CUT_ROOTS = 64


class Network:
    """The links that carry anything between these robots. Of several events for one pair, the last counts."""

    def __init__(self, robots: Iterable[int], links: Iterable[LinkEvent] | None) -> None:
        self.robots = sorted(robots)
        self._index = {robot: n for n, robot in enumerate(self.robots)}
        if links is None:
            links = (LinkEvent(0.0, a, b, True) for a, b in combinations(self.robots, 2))
        latest = {frozenset((link.a, link.b)): link for link in links}
        up = [e for pair, e in latest.items() if len(pair) == 2 and pair <= self._index.keys() and carries(e)]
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

    def hops(self, group: Sequence[int]) -> int:
        """How many hops apart the group's two furthest robots are."""
        rows = [self._index[robot] for robot in group]
        return int(self._distances(np.ones(len(self._ends)), rows)[:, rows].max())

    def crossing_s(self) -> float:
        """The time that one full packet needs between the furthest two connected robots."""
        times_s = self._distances(_PACKET_BYTES / self._bytes_per_s + self._delay_s, range(len(self.robots)))
        return float(times_s[np.isfinite(times_s)].max(initial=0.0))

    def tightest_cut_s(self, traffic: Sequence[Traffic]) -> float:
        """The longest that the bytes sent while settling need to cross a cut, with all its links in use.

        The cuts tried are each robot alone, and every prefix of the robots by hop count from a root.
        """
        count, index = len(self.robots), self._index
        flows = [(index[t.a], index[t.b], t.settling_bytes) for t in traffic if {t.a, t.b} <= index.keys()]
        if not flows or not len(self._ends):
            return 0.0
        senders, recipients, sent = np.array(flows).T
        pairs, rates = np.concatenate([self._ends, self._ends[:, ::-1]]), np.tile(self._bytes_per_s, 2)
        worst_s = _longest_s(np.bincount(recipients, sent, count), np.bincount(pairs[:, 1], rates, count))
        roots = np.unique(np.linspace(0, count - 1, _CUT_ROOTS).astype(int))
        for hops in self._distances(np.ones(len(self._ends)), roots):
            outwards = np.argsort(np.argsort(hops, kind="stable"))
            for rank in (outwards, count - 1 - outwards):
                across = _across(count, rank[senders], rank[recipients], sent)
                worst_s = max(
                    worst_s, _longest_s(across, _across(count, rank[pairs[:, 0]], rank[pairs[:, 1]], rates))
                )
        return worst_s

    def _distances(self, lengths: Floats, roots: Iterable[int]) -> Floats:
        count = len(self.robots)
        if not count:
            return np.empty((0, 0))
        graph = sparse.csr_matrix((lengths, tuple(self._ends.T)), shape=(count, count))
        return shortest_path(graph, method="D", directed=False, indices=list(roots))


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
