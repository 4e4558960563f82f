"""An order of elimination that makes little fill, and that fill: Tinney and Walker's minimum degree (1967).

The graph is kept explicitly, which costs about as much as one factorisation and gives L's pattern as well.
Neighbours that the last elimination has just joined make no new fill, so they count for less.
"""

import numpy as np

from driftmap.gaussian.kernel import inlined, kernel, stage
from driftmap.model.arrays import Ints, Places

HUB = 10.0  # A node with this many times √n neighbours goes last, lest each elimination read them all.


@kernel
def minimum_degree(size: int, pairs: Places) -> tuple[Ints, Ints, Ints]:
    """Each node's place in the order; and L's starts and ascending rows by column. Pairs may repeat."""
    first, degree, pool = _neighbours(size, pairs)
    room, top, is_hub = first[1:] - first[:-1], first[size], degree > HUB * np.sqrt(size) + 16
    # The nodes of each rank are in a ring, with a head after the nodes.
    before, after = np.arange(2 * size + 1), np.arange(2 * size + 1)
    for node in range(size - 1, -1, -1):
        if not is_hub[node]:
            _insert(before, after, node, size + degree[node])
    place, mark, hubs = np.full(size, -1), np.full(size, -1), np.flatnonzero(is_hub)
    starts, rows, clique = (
        np.zeros(size + 1, np.int64),
        np.empty(6 * size, np.uint32),
        np.empty(size, np.uint32),
    )
    done = least = 0
    while done < size:
        count = alone = len(hubs)
        if done < size - len(hubs):
            while after[size + least] == size + least:
                least += 1
            pivot = after[size + least]
            count, alone = degree[pivot] + 1, 1
            for n in range(count):
                member = clique[n] = pool[first[pivot] + n - 1] if n else pivot
                mark[member] = pivot
                _remove(before, after, member)
        else:
            for n in range(count):
                clique[n] = hubs[n]
        for n in range(alone, count):  # Whatever has no neighbour outside the clique goes with the pivot.
            node, kept = clique[n], 0
            for p in range(first[node], first[node] + degree[node] * (not is_hub[node])):
                pool[first[node] + kept] = other = pool[p]
                kept += mark[other] != mark[node]
            degree[node] = kept
            if not kept and not is_hub[node]:
                clique[n], clique[alone], alone = clique[alone], node, alone + 1
        for n in range(alone):
            if starts[done] + count > len(rows):
                rows = _longer(rows, count)
            for k in range(n, count):
                rows[starts[done] + k - n] = clique[k]
            place[clique[n]], starts[done + 1], done = done, starts[done] + count - n, done + 1
        for n in range(alone, count):
            node = clique[n]
            if is_hub[node]:
                continue
            needed = degree[node] + count - alone
            if needed > room[node]:
                if top + 2 * needed > len(pool):
                    pool = _longer(pool, 2 * needed)
                for k in range(degree[node]):
                    pool[top + k] = pool[first[node] + k]
                first[node], room[node], top = top, 2 * needed, top + 2 * needed
            at = first[node] + degree[node]
            for k in range(alone, count):
                pool[at] = clique[k]
                at += k != n
            degree[node] = needed - 1
            rank = int(np.sqrt(degree[node] ** 2 - (count - alone - 1) ** 2 / 2))
            least = min(least, rank)
            _insert(before, after, node, size + rank)
    return place, starts, _ascending(place, starts, rows)


@inlined
def _insert(before: Ints, after: Ints, node: int, head: int) -> None:
    before[node], after[node], before[after[head]] = head, after[head], node
    after[head] = node


@inlined
def _remove(before: Ints, after: Ints, node: int) -> None:
    before[after[node]], after[before[node]] = before[node], after[node]
    before[node] = after[node] = node


@stage
def _longer(array: Places, least: int) -> Places:
    return np.concatenate((array, np.empty(len(array) + least, np.uint32)))


@stage
def _neighbours(size: int, pairs: Places) -> tuple[Ints, Ints, Places]:
    first, degree, mark = np.zeros(size + 1, np.int64), np.zeros(size, np.int64), np.full(size, -1)
    for end in pairs.ravel():
        first[end + 1] += 1
    first = np.cumsum(first)
    pool = np.empty(2 * first[size], np.uint32)
    for n in range(len(pairs)):
        for k in range(2):
            node = pairs[n, k]
            pool[first[node] + degree[node]] = pairs[n, 1 - k]
            degree[node] += 1
    for node in range(size):
        mark[node], degree[node] = node, 0
        for p in range(first[node], first[node + 1]):
            pool[first[node] + degree[node]] = other = pool[p]
            degree[node] += mark[other] != node
            mark[other] = node
    return first, degree, pool


@stage
def _ascending(place: Ints, starts: Ints, nodes: Places) -> Ints:
    """Each column's nodes by their places, sorted by way of the transpose."""
    ends, columns = np.zeros(len(starts), np.int64), np.empty(starts[-1], np.uint32)
    for p in range(starts[-1]):
        ends[place[nodes[p]] + 1] += 1
    ends, rows, at = np.cumsum(ends), np.empty(starts[-1], np.int64), starts.copy()
    for j in range(len(place)):
        for p in range(starts[j], starts[j + 1]):
            columns[ends[place[nodes[p]]]] = j
            ends[place[nodes[p]]] += 1
    for i in range(len(place)):
        for p in range(ends[i - 1] if i else 0, ends[i]):
            rows[at[columns[p]]] = i
            at[columns[p]] += 1
    return rows
