"""Connected sets and spanning trees over numbered nodes. A set is named by its smallest node."""

import numpy as np

from driftmap.gaussian.kernel import inlined, kernel
from driftmap.model.arrays import Bools, Floats, Ints


def joined(labels: Ints, a: Ints, b: Ints) -> Ints:
    """Each node's set after the sets of a[i] and b[i] are merged. `labels` is an earlier result, or 0..n."""
    return _merge(labels.copy(), np.ascontiguousarray(a), np.ascontiguousarray(b))[0]


def spanning(count: int, a: Ints, b: Ints) -> Bools:
    """The edges that join two sets when taken in order."""
    return _merge(np.arange(count), np.ascontiguousarray(a), np.ascontiguousarray(b))[1]


def bridges(count: int, a: Ints, b: Ints) -> Bools:
    """The edges that lie on no cycle."""
    tree = spanning(count, a, b)
    parent, edge, leaves_first = rooted(count, a[tree], b[tree])
    cut = np.zeros(len(a), dtype=bool)
    alone = _uncovered(parent, leaves_first, a[~tree], b[~tree])
    cut[np.flatnonzero(tree)[edge[alone]]] = True
    return cut


def firsts(keys: Ints, *preferences: np.ndarray) -> Ints:
    """For each distinct key, in order, the position with the lowest preferences; ties go to the earliest."""
    ranks = np.array(preferences, dtype=float).reshape(len(preferences), len(keys))
    return _firsts(keys.copy(), np.argsort(keys), ranks)


@kernel
def _firsts(keys: Ints, order: Ints, ranks: Floats) -> Ints:
    best, count = np.empty(len(keys), np.int64), 0
    for n in order:
        if not count or keys[n] != keys[best[count - 1]]:
            best[count], count = n, count + 1
        rival, k = best[count - 1], 0
        while k < len(ranks) and ranks[k, n] == ranks[k, rival]:
            k += 1
        if ranks[k, n] < ranks[k, rival] if k < len(ranks) else n < rival:
            best[count - 1] = n
    return best[:count]


@inlined
def _find(labels: Ints, node: int) -> int:
    while labels[node] != node:
        labels[node] = labels[labels[node]]
        node = labels[node]
    return node


@kernel
def _merge(labels: Ints, a: Ints, b: Ints) -> tuple[Ints, Bools]:
    used = np.zeros(len(a), np.bool_)
    for i in range(len(a)):
        one, other = _find(labels, a[i]), _find(labels, b[i])
        used[i] = one != other
        labels[max(one, other)] = min(one, other)
    for node in range(len(labels)):
        labels[node] = labels[labels[node]]
    return labels, used


@kernel
def rooted(count: int, a: Ints, b: Ints) -> tuple[Ints, Ints, Ints]:
    """Hangs each tree of a forest from its smallest node, which is its own parent.

    Returns each node's parent, the edge that leads there, and the other nodes with children before parents.
    """
    root = _merge(np.arange(count), a, b)[0]
    degree, edge = np.zeros(count, np.int64), np.zeros(count, np.int64)
    for i in range(len(a)):
        for node in (a[i], b[i]):
            degree[node] += 1
            edge[node] ^= i  # Once a node has one edge left, this is that edge.
    parent, order, done = np.arange(count), np.empty(len(a), np.int64), 0
    for start in range(count):
        node = start
        while degree[node] == 1 and root[node] != node:
            up = a[edge[node]] + b[edge[node]] - node
            parent[node], degree[node], order[done] = up, 0, node
            degree[up] -= 1
            edge[up] ^= edge[node]
            node, done = up, done + 1
    return parent, edge, order


@kernel
def _uncovered(parent: Ints, leaves_first: Ints, a: Ints, b: Ints) -> Ints:
    """The nodes whose edge to their parent is on none of the tree's paths from a[i] to b[i]."""
    rank, top = np.full(len(parent), len(parent)), np.arange(len(parent))
    for i, node in enumerate(leaves_first):
        rank[node] = i
    for i in range(len(a)):
        one, other = _find(top, a[i]), _find(top, b[i])
        while one != other:
            lower = one if rank[one] < rank[other] else other
            top[lower] = parent[lower]
            one, other = _find(top, one), _find(top, other)
    return leaves_first[top[leaves_first] == leaves_first]
