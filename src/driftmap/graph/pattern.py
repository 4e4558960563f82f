"""Where the Cholesky factor L of the normal equations has entries.

The analysis works on nodes, not coordinates, so it is 4 to 36 times smaller. Neighbouring columns with the
same rows form a panel (a supernode). It is stored densely, one column after another, each as tall as the
panel; the entries above the diagonal are unused.
"""

from typing import NamedTuple

import numpy as np
import qdldl
from scipy.sparse import csc_matrix

from driftmap.graph.factor_arrays import FactorArrays
from driftmap.graph.kernel import bare, inlined
from driftmap.graph.linear import Layout, degree_of, node_at
from driftmap.graph.ragged import runs, starts_of
from driftmap.model.arrays import Bools, Floats, Ints

DENSE_NODES = 24  # Up to here, one dense panel is quicker than finding an order.


class Pattern(NamedTuple):
    column: Ints  # By node: its first column, or -1 if it is fixed or unused.
    slot: Ints  # By column: node · dof + coordinate.
    panel_of: Ints  # By column.
    entry: Ints  # By column, into L's entries; and then their number.
    first: Ints  # By panel: its first column.
    row_start: Ints  # By panel, into `rows`.
    rows: Ints  # Ascending within a panel, and starting with the panel's own columns.


def analyse(factors: FactorArrays, active: Bools, free: Bools) -> Pattern:
    """The pattern for the active factors, over the free nodes that they touch."""
    touched = np.concatenate([factors.anchor, factors.term_node])
    touching = np.concatenate([np.arange(len(active)), factors.term_factor])
    counts = active[touching] & free[touched]
    touched, touching = touched[counts], touching[counts]
    degrees = np.bincount(touched, minlength=len(free))
    nodes = np.flatnonzero(degrees)
    if len(nodes) <= DENSE_NODES:
        heads = np.array([0, len(nodes)] if len(nodes) else [0])
        return _panels(factors, len(free), nodes, heads, heads, np.arange(len(nodes)))
    touching_start, touching = starts_of(degrees), touching[np.argsort(touched, kind="stable")]
    room = (np.diff(factors.term_start)[touching] + 2).sum() // 2 + len(nodes)
    starts, neighbours = np.zeros(len(nodes) + 1, np.int64), np.empty(room, np.int64)
    marks = np.full((2, len(free)), len(free))
    _upper_adjacency(factors.layout, nodes, touching_start, touching, marks, starts, neighbours)
    order, below_start, below = _fill(starts, neighbours[: starts[-1]])
    heights = np.diff(below_start)
    continues = (heights[:-1] == heights[1:] + 1) & (
        np.append(below, 0)[below_start[:-2]] == np.arange(1, len(order))
    )
    heads = np.concatenate([[0], 1 + np.flatnonzero(~continues), [len(order)]])
    members = np.insert(below[runs(below_start, heads[:-1])], starts_of(heights[heads[:-1]])[:-1], heads[:-1])
    return _panels(factors, len(free), nodes[order], heads, starts_of(heights[heads[:-1]] + 1), members)


@bare
def _upper_adjacency(
    layout: Layout,
    nodes: Ints,
    touching_start: Ints,
    touching: Ints,
    marks: Ints,
    starts: Ints,
    neighbours: Ints,
) -> None:
    """For each of the nodes, the earlier ones that share a factor with it, then itself."""
    rank, seen, filled = marks[0], marks[1], 0
    for j in range(len(nodes)):
        rank[nodes[j]] = j
        for f in touching[touching_start[nodes[j]] : touching_start[nodes[j] + 1]]:
            for i in range(degree_of(layout, f)):
                other = rank[node_at(layout, f, i)]
                if other < j and seen[other] != j:
                    seen[other], neighbours[filled] = j, other
                    filled += 1
        neighbours[filled] = j
        filled += 1
        starts[j + 1] = filled


def _fill(starts: Ints, neighbours: Ints) -> tuple[Ints, Ints, Ints]:
    """A minimum-degree order, and by node in that order the later nodes that L joins it to.

    Factoring a stand-in with one entry per pair of nodes gives both.
    """
    count, entries = len(starts) - 1, np.ones(len(neighbours))
    entries[starts[1:] - 1] = 2.0 * count
    stand_in = csc_matrix((entries, neighbours, starts), shape=(count, count))
    lower, _, order = qdldl.Solver(stand_in, upper=True).factors()
    return order, lower.indptr.astype(np.int64), lower.indices.astype(np.int64)


def _panels(
    factors: FactorArrays, count: int, order: Ints, heads: Ints, member_start: Ints, members: Ints
) -> Pattern:
    """Expands panels of nodes, given by where they start in the order and by their rows, into coordinates."""
    group = factors.group
    widths = np.where(order < factors.pose_count, group.dof, group.dim)
    start, column = starts_of(widths), np.full(count, -1)
    column[order] = start[:-1]
    slot = np.arange(start[-1]) + np.repeat(order * group.dof - start[:-1], widths)
    first, row_start = start[heads], starts_of(widths[members])[member_start]
    panel_of = np.repeat(np.arange(len(first) - 1), np.diff(first))
    entry = starts_of(np.diff(row_start)[panel_of])
    return Pattern(column, slot, panel_of, entry, first, row_start, runs(start, members))


@inlined
def diagonal_at(pattern: Pattern, column: int) -> int:
    return pattern.entry[column] + column - pattern.first[pattern.panel_of[column]]


@inlined
def entry_at(pattern: Pattern, a: int, b: int) -> int:
    """Where the entry between two columns is stored, or -1."""
    column, row = min(a, b), max(a, b)
    panel = pattern.panel_of[column]
    low, high = pattern.row_start[panel], pattern.row_start[panel + 1] - 1
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if pattern.rows[middle] < row else (low, middle)
    return pattern.entry[column] + low - pattern.row_start[panel] if pattern.rows[low] == row else -1


@inlined
def locate(pattern: Pattern, wanted: Ints, start: int, where: Ints) -> None:
    """Finds wanted[start:], which ascend, among the rows of the panel that holds column wanted[start]."""
    panel = pattern.panel_of[wanted[start]]
    rows, at = pattern.rows[pattern.row_start[panel] :], wanted[start] - pattern.first[panel]
    for i in range(start, len(wanted)):
        while rows[at] != wanted[i]:
            at += 1
        where[i] = at


@inlined
def scatter(entries: Floats, where: Ints, scale: float, values: Floats) -> None:
    for i in range(len(where)):
        entries[where[i]] += scale * values[i]
