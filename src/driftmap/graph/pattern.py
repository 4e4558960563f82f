"""Where the Cholesky factor L of the normal equations has entries.

The analysis works on nodes, not coordinates, so it is 4 to 36 times smaller. Neighbouring columns with the
same rows form a panel (a supernode), which is stored densely, one column after another:
`block[k, i]` is column k's entry in row `rows[i]`, and entries with i < k are unused.
"""

from typing import NamedTuple

import numpy as np
import qdldl
from scipy.sparse import csc_matrix

from driftmap.graph.kernel import inlined, kernel
from driftmap.graph.linear import Layout, degree_of, node_at, width_of
from driftmap.model.arrays import Bools, Floats, Ints

DENSE_NODES = 24  # Up to here, one dense panel is quicker than finding an order.


class Pattern(NamedTuple):
    column: Ints  # By node: its first column, or -1 if it is fixed or unused.
    slot: Ints  # By column: node · dof + coordinate.
    panel_of: Ints  # By column.
    first: Ints  # By panel: its first column.
    row_start: Ints  # By panel, into `rows`.
    rows: Ints  # Ascending within a panel, and starting with the panel's own columns.
    entry_start: Ints  # By panel, into L's entries.


def analyse(layout: Layout, active: Bools, free: Bools) -> Pattern:
    """The pattern for the active factors, over the free nodes that they touch."""
    nodes, starts, neighbours = _upper_adjacency(layout, active, free)
    count = len(nodes)
    if count <= DENSE_NODES:
        return _panels(layout, len(free), nodes, *_dense(count))
    # Factoring a stand-in with one entry per pair of nodes gives both a minimum-degree order and its fill.
    entries = np.ones(len(neighbours))
    entries[starts[1:] - 1] = 2.0 * count
    stand_in = csc_matrix((entries, neighbours, starts), shape=(count, count))
    lower, _, order = qdldl.Solver(stand_in, upper=True).factors()
    below_start, below = lower.indptr.astype(np.int64), lower.indices.astype(np.int64)
    return _panels(layout, len(free), nodes[order], below_start, below)


@kernel
def _dense(count: int) -> tuple[Ints, Ints]:
    starts, below = np.zeros(count + 1, np.int64), np.empty(count * (count - 1) // 2, np.int64)
    for j in range(count):
        starts[j + 1] = starts[j] + count - j - 1
        for i in range(j + 1, count):
            below[starts[j] + i - j - 1] = i
    return starts, below


@kernel
def incidence(layout: Layout, active: Bools, node_count: int) -> tuple[Ints, Ints]:
    """The active factors that touch each node, as compressed lists."""
    starts = np.zeros(node_count + 2, np.int64)
    for f in np.flatnonzero(active):
        for i in range(degree_of(layout, f)):
            starts[node_at(layout, f, i) + 2] += 1
    starts = np.cumsum(starts)
    factors = np.empty(starts[-1], np.int64)
    for f in np.flatnonzero(active):
        for i in range(degree_of(layout, f)):
            node = node_at(layout, f, i)
            factors[starts[node + 1]] = f
            starts[node + 1] += 1
    return starts[:-1], factors


@kernel
def _upper_adjacency(layout: Layout, active: Bools, free: Bools) -> tuple[Ints, Ints, Ints]:
    """The unknown nodes, and for each the earlier ones that share a factor with it, then itself."""
    touching_start, touching = incidence(layout, active, len(free))
    nodes = np.flatnonzero(free & (touching_start[1:] > touching_start[:-1]))
    rank, seen = np.full(len(free), len(free)), np.full(len(nodes), -1)
    room = 0
    for f in touching:
        room += degree_of(layout, f)
    starts, neighbours, filled = np.zeros(len(nodes) + 1, np.int64), np.empty(room, np.int64), 0
    for j, node in enumerate(nodes):
        rank[node] = j
        for f in touching[touching_start[node] : touching_start[node + 1]]:
            for i in range(degree_of(layout, f)):
                other = rank[node_at(layout, f, i)]
                if other < j and seen[other] != j:
                    seen[other], neighbours[filled] = j, other
                    filled += 1
        neighbours[filled] = j
        filled += 1
        starts[j + 1] = filled
    return nodes, starts, neighbours[:filled]


@kernel
def _panels(layout: Layout, node_count: int, order: Ints, below_start: Ints, below: Ints) -> Pattern:
    """Expands L's pattern by nodes, which are in the given order, into panels of coordinates."""
    count = len(order)
    start = np.zeros(count + 1, np.int64)
    heads, panels, room = np.empty(count + 1, np.int64), 0, 0
    for j in range(count):
        start[j + 1] = start[j] + width_of(layout, order[j])
        height = below_start[j + 1] - below_start[j]
        if j == 0 or below_start[j] - below_start[j - 1] != height + 1 or below[below_start[j - 1]] != j:
            heads[panels] = j
            panels += 1
            room += (height + 1) * layout.dof
    heads[panels] = count
    column, slot = np.full(node_count, -1), np.empty(start[count], np.int64)
    for j in range(count):
        column[order[j]] = start[j]
        for i in range(start[j + 1] - start[j]):
            slot[start[j] + i] = order[j] * layout.dof + i
    first, panel_of = start[heads[: panels + 1]], np.empty(start[count], np.int64)
    row_start, entry_start = np.zeros(panels + 1, np.int64), np.zeros(panels + 1, np.int64)
    rows, filled = np.empty(room, np.int64), 0
    for panel in range(panels):
        last = heads[panel + 1] - 1
        for row in range(first[panel], first[panel + 1]):
            rows[filled], panel_of[row] = row, panel
            filled += 1
        for j in below[below_start[last] : below_start[last + 1]]:
            for row in range(start[j], start[j + 1]):
                rows[filled] = row
                filled += 1
        row_start[panel + 1] = filled
        size = (filled - row_start[panel]) * (first[panel + 1] - first[panel])
        entry_start[panel + 1] = entry_start[panel] + size
    return Pattern(column, slot, panel_of, first, row_start, rows[:filled].copy(), entry_start)


@inlined
def panel_at(pattern: Pattern, entries: Floats, panel: int) -> tuple[Floats, Ints]:
    rows = pattern.rows[pattern.row_start[panel] : pattern.row_start[panel + 1]]
    flat = entries[pattern.entry_start[panel] : pattern.entry_start[panel + 1]]
    return flat.reshape(pattern.first[panel + 1] - pattern.first[panel], len(rows)), rows


@inlined
def column_at(pattern: Pattern, column: int) -> int:
    panel = pattern.panel_of[column]
    height = pattern.row_start[panel + 1] - pattern.row_start[panel]
    return pattern.entry_start[panel] + (column - pattern.first[panel]) * height


@inlined
def locate(pattern: Pattern, wanted: Ints, start: int, end: int, where: Ints) -> None:
    """Finds wanted[start:end], which ascend, among the rows of the panel that holds column wanted[start]."""
    panel = pattern.panel_of[wanted[start]]
    base = pattern.row_start[panel]
    at = base + wanted[start] - pattern.first[panel]
    for i in range(start, end):
        while pattern.rows[at] != wanted[i]:
            at += 1
        where[i] = at - base


@inlined
def entry_at(pattern: Pattern, a: int, b: int) -> int:
    """Where the entry between two columns is stored, or -1."""
    column, row = min(a, b), max(a, b)
    panel = pattern.panel_of[column]
    low, high = pattern.row_start[panel], pattern.row_start[panel + 1] - 1
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if pattern.rows[middle] < row else (low, middle)
    return column_at(pattern, column) + low - pattern.row_start[panel] if pattern.rows[low] == row else -1
