"""Parts of the covariance H⁻¹, from H's Cholesky factor L.

The selected inverse follows Takahashi, Fagan and Chen's recursion (1973), and is stored in L's pattern.
"""

import numpy as np

from driftmap.graph.kernel import add_scaled, dot, inlined, kernel
from driftmap.graph.linear import widest
from driftmap.graph.pattern import Pattern, column_at, entry_at, locate, panel_at
from driftmap.model.arrays import Bools, Floats, Ints


@inlined
def _column_of(pattern: Pattern, dof: int, slot: int) -> int:
    first = pattern.column[slot // dof]
    return first + slot % dof if first >= 0 else -1


@kernel
def sandwiches(
    pattern: Pattern, entries: Floats, dof: int, groups: Ints, starts: Ints, slots: Ints, weights: Floats
) -> Floats:
    """B H⁻¹ Bᵀ for each group of rows of a sparse B, whose columns are slots; padded with zeros.

    It is YᵀY with Y = L⁻¹Bᵀ, which is zero outside the elimination tree's paths from B's columns to the root.
    """
    panels, most = len(pattern.first) - 1, widest(groups)
    out = np.zeros((len(groups) - 1, most, most))
    reached, path = np.zeros(panels, np.bool_), np.empty(panels, np.int64)
    place = np.empty(len(pattern.slot), np.int64)
    for group in range(len(groups) - 1):
        top, count = groups[group], groups[group + 1] - groups[group]
        length = height = 0
        for slot in slots[starts[top] : starts[top + count]]:
            column = pattern.column[slot // dof]
            panel = pattern.panel_of[column] if column >= 0 else -1
            while panel >= 0 and not reached[panel]:
                reached[panel], path[length] = True, panel
                length += 1
                for own in range(pattern.first[panel], pattern.first[panel + 1]):
                    place[own] = height
                    height += 1
                panel = _parent(pattern, panel)
        y = np.zeros((count, height))
        for row in range(count):
            for at in range(starts[top + row], starts[top + row + 1]):
                target = _column_of(pattern, dof, slots[at])
                if target >= 0:
                    y[row, place[target]] += weights[at]
        reached[path[:length]] = False
        _forward_along(pattern, entries, np.sort(path[:length]), place, y)
        for i in range(count):
            for j in range(i + 1):
                out[group, i, j] = out[group, j, i] = dot(y[i], y[j])
    return out


@inlined
def _parent(pattern: Pattern, panel: int) -> int:
    below = pattern.row_start[panel] + pattern.first[panel + 1] - pattern.first[panel]
    return pattern.panel_of[pattern.rows[below]] if below < pattern.row_start[panel + 1] else -1


@kernel
def _forward_along(pattern: Pattern, entries: Floats, path: Ints, place: Ints, y: Floats) -> None:
    """`forward` on each row of y, which holds only the path's columns, each at its `place`."""
    gathered = np.empty(y.shape[1])
    for panel in path:
        block, rows = panel_at(pattern, entries, panel)
        width, height = block.shape
        own = place[rows[0]]
        for x in y:
            moved = False
            for k in range(width):
                moved |= x[own + k] != 0
            if not moved:
                continue
            gathered[:height] = 0.0
            for k in range(width):
                x[own + k] = (x[own + k] + gathered[k]) / block[k, k]
                add_scaled(gathered[k + 1 : height], -x[own + k], block[k, k + 1 :])
            for i in range(width, height):
                x[place[rows[i]]] += gathered[i]


@kernel
def selected_inverse(pattern: Pattern, entries: Floats) -> Floats:
    """The entries of H⁻¹ where L has entries."""
    inverse, most = np.zeros(len(entries)), widest(pattern.row_start)
    room, where = np.empty(most * most), np.empty(most, np.int64)
    for panel in range(len(pattern.first) - 2, -1, -1):
        block, rows = panel_at(pattern, entries, panel)
        out, _ = panel_at(pattern, inverse, panel)
        width, height = block.shape
        joint = room[: height * height].reshape(height, height)
        for i in range(width, height):
            if i == width or pattern.panel_of[rows[i]] != pattern.panel_of[rows[i - 1]]:
                locate(pattern, rows, i, height, where)
            start = column_at(pattern, rows[i])
            for j in range(i, height):
                joint[i, j] = joint[j, i] = inverse[start + where[j]]
        for k in range(width - 1, -1, -1):
            scale, below = 1 / block[k, k], block[k, k + 1 :]
            for i in range(k + 1, height):
                out[k, i] = joint[k, i] = joint[i, k] = -scale * dot(below, joint[i, k + 1 :])
            out[k, k] = joint[k, k] = scale * (scale - dot(below, out[k, k + 1 :]))
    return inverse


@kernel
def diagonal_blocks(pattern: Pattern, entries: Floats, nodes: Ints, width: int) -> Floats:
    """Each node's own block of a symmetric matrix; zeros for a node that has no columns."""
    out = np.zeros((len(nodes), width, width))
    for n, node in enumerate(nodes):
        column = pattern.column[node]
        if column >= 0:
            row = column - pattern.first[pattern.panel_of[column]]
            for i in range(width):
                start = column_at(pattern, column + i) + row
                for j in range(i, width):
                    out[n, i, j] = out[n, j, i] = entries[start + j]
    return out


@kernel
def near_sandwiches(
    pattern: Pattern, inverse: Floats, dof: int, groups: Ints, starts: Ints, slots: Ints, weights: Floats
) -> tuple[Floats, Bools]:
    """`sandwiches` from the selected inverse, and for which groups that holds every entry needed."""
    most, room = widest(groups), widest(starts[groups])
    out, held = np.zeros((len(groups) - 1, most, most)), np.ones(len(groups) - 1, np.bool_)
    columns, product = np.empty(room, np.int64), np.empty(room)
    place, joint = np.full(len(pattern.slot), -1), np.empty((0, 0))
    for group in range(len(held)):
        top, count, size = groups[group], groups[group + 1] - groups[group], 0
        for slot in slots[starts[top] : starts[top + count]]:
            column = _column_of(pattern, dof, slot)
            if column >= 0 and place[column] < 0:
                place[column], columns[size] = size, column
                size += 1
        if size > len(joint):
            joint = np.empty((size, size))
        held[group] = _gather(pattern, inverse, columns[:size], joint)
        for row in range(count if held[group] else 0):
            product[:size] = 0.0
            for at in range(starts[top + row], starts[top + row + 1]):
                column = _column_of(pattern, dof, slots[at])
                if column >= 0:
                    add_scaled(product[:size], weights[at], joint[place[column]])
            for other in range(count):
                for at in range(starts[top + other], starts[top + other + 1]):
                    column = _column_of(pattern, dof, slots[at])
                    if column >= 0:
                        out[group, row, other] += weights[at] * product[place[column]]
        for column in columns[:size]:
            place[column] = -1
    return out, held


@inlined
def _gather(pattern: Pattern, entries: Floats, columns: Ints, joint: Floats) -> bool:
    """Copies the entries among those columns, unless the pattern lacks one."""
    for i in range(len(columns)):
        for j in range(i + 1):
            at = entry_at(pattern, columns[i], columns[j])
            if at < 0:
                return False
            joint[i, j] = joint[j, i] = entries[at]
    return True
