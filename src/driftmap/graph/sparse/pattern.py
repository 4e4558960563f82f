"""Where the Cholesky factor L of the normal equations has entries.

The analysis works on nodes, not coordinates, so it is 4 to 36 times smaller. Neighbouring columns with the
same rows form a panel (a supernode). It is stored densely, one column after another, each as tall as the
panel; the entries above the diagonal are unused. Panels form a tree, in which a panel's parent holds its
first row below its own columns, and every panel comes straight after its descendants.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.linearising.factor_arrays import FactorArrays
from driftmap.graph.sparse.ordering import eliminate
from driftmap.graph.tools.kernel import bare, inlined
from driftmap.graph.tools.lanes import Pointer, at
from driftmap.graph.tools.ragged import runs, starts_of
from driftmap.model.arrays import Bools, Ints


class Pattern(NamedTuple):
    column: Ints  # By node: its first column, or -1 if it is fixed or unused.
    slot: Ints  # By column: node · dof + coordinate.
    panel_of: Ints  # By column.
    entry: Ints  # By column, into L's entries; and then their number.
    first: Ints  # By panel: its first column.
    row_start: Ints  # By panel, into `rows`.
    rows: Ints  # Ascending within a panel, and starting with the panel's own columns.
    child_start: Ints  # By panel, into `children`.
    children: Ints
    factor_start: Ints  # By panel, into `factors`.
    factors: Ints  # Each active one at its first column's panel, and each with no rows at its anchor's.
    stack: int  # The most entries that children hold for parents still to come, as triangles.


def analyse(factors: FactorArrays, active: Bools, free: Bools) -> Pattern:
    """The pattern for the active factors, over the free nodes that they touch."""
    group, width = factors.group, free * factors.group.dim
    width[: factors.pose_count] = free[: factors.pose_count] * group.dof
    found = eliminate(factors, active, width)
    order, column = found.order[runs(found.heads, found.sequence)], np.full(len(free), -1)
    widths = width[order]
    start = starts_of(widths)
    column[order], first = start[:-1], start[starts_of(np.diff(found.heads)[found.sequence])]
    slot = np.arange(start[-1]) + np.repeat(order * group.dof - start[:-1], widths)
    count, row_start = len(found.sequence), first + starts_of(found.height[found.sequence])
    panel_of = np.repeat(np.arange(count), np.diff(first))
    pattern = Pattern(
        *(column, slot, panel_of, starts_of(np.diff(row_start)[panel_of]), first, row_start),
        *(np.empty(row_start[-1], np.int64), np.zeros(count + 1, np.int64), np.empty(count, np.int64)),
        *(np.zeros(count + 1, np.int64), np.empty(len(active), np.int64), 0),
    )
    parent = np.empty(count, np.int64)
    home = np.where(active | (factors.rows == 0), column[factors.anchor], -1)
    _list_rows(pattern, width, found.sequence, found.below_start, found.below, parent)
    _group(parent, pattern.child_start, pattern.children)
    _find_homes(pattern, active, factors.term_start, factors.term_node, home)
    _group(home, pattern.factor_start, pattern.factors)
    below = found.height[found.sequence].astype(np.int64)
    left = below * (below + 1) // 2
    held = np.cumsum(left - np.bincount(parent + 1, left, count + 1)[1:])
    return pattern._replace(stack=int(held.max(initial=0)))


@bare
def _list_rows(
    pattern: Pattern, width: Ints, sequence: Ints, below_start: Ints, below: Ints, parent: Ints
) -> None:
    column = at(pattern.column, 0)
    for panel, found in enumerate(sequence):
        rows, count, _ = panel_at(pattern, panel)
        for i in range(count):
            rows[i] = pattern.first[panel] + i
        nodes, size = at(below, below_start[found]), below_start[found + 1] - below_start[found]
        for i in range(1, size):  # An insertion sort, by column.
            node = nodes[i]
            while i and column[nodes[i - 1]] > column[node]:
                nodes[i], i = nodes[i - 1], i - 1
            nodes[i] = node
        parent[panel] = pattern.panel_of[column[nodes[0]]] if size else -1
        for i in range(size):
            for j in range(width[nodes[i]]):
                rows[count] = column[nodes[i]] + j
                count += 1


@bare
def _find_homes(pattern: Pattern, active: Bools, term_start: Ints, term_node: Ints, home: Ints) -> None:
    """Turns each factor's anchor's column into its panel, or -1."""
    column, nodes = at(pattern.column, 0), at(term_node, 0)
    for f in range(len(active)):
        least = np.uint64(home[f])  # So that -1 is the largest.
        for term in range(term_start[f], term_start[f + 1] if active[f] else 0):
            least = min(least, np.uint64(column[nodes[term]]))
        home[f] = pattern.panel_of[least] if np.int64(least) >= 0 else -1


@bare
def _group(keys: Ints, starts: Ints, members: Ints) -> None:
    """Lists the positions of each key that isn't negative. The starts come in as zeros."""
    for key in keys:
        starts[key] += key >= 0
    for key in range(1, len(starts)):
        starts[key] += starts[key - 1]
    for i in range(len(keys) - 1, -1, -1):
        if keys[i] >= 0:
            starts[keys[i]] -= 1
            members[starts[keys[i]]] = i


@inlined
def panel_at(pattern: Pattern, panel: int) -> tuple[Pointer, int, int]:
    """Its rows, and how many columns and rows it has."""
    first, row_start = at(pattern.first, panel), at(pattern.row_start, panel)
    return at(pattern.rows, row_start[0]), first[1] - first[0], row_start[1] - row_start[0]


@inlined
def places_below(pattern: Pattern, panel: int, place: Pointer, where: Pointer) -> int:
    """Lists the places of the panel's rows below its own columns. Returns how many they are."""
    rows, width, height = panel_at(pattern, panel)
    for i in range(height - width):
        where[i] = place[at(rows, width)[i]]
    return height - width


@inlined
def entry_at(pattern: Pattern, a: int, b: int) -> int:
    """Where the entry between two columns is stored, or -1."""
    column, row = min(a, b), max(a, b)
    rows, width, height = panel_at(pattern, at(pattern.panel_of, column)[0])
    start = at(pattern.entry, column)[0]
    if row - rows[0] < width:
        return start + row - rows[0]
    low = 0
    while height > 1:  # A binary search with no branch to mispredict.
        half = height >> 1
        low, height = low + half * (rows[low + half] <= row), height - half
    return start + low if rows[low] == row else -1
