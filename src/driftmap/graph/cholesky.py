"""The normal equations H = JᵀJ = L Lᵀ, panel by panel: assembly, factoring, solves and parts of H⁻¹.

H, L and the selected inverse share one `Pattern`. In a panel, `block[k, i]` is column k's entry in row
`rows[i]`; entries with i < k are unused. The inverse follows Takahashi, Fagan and Chen's recursion (1973).
"""

import numpy as np

from driftmap.graph.kernel import inlined, kernel
from driftmap.graph.linear import Chart, Layout, degree_of, linearise, node_at, widest, width_of, workspace
from driftmap.graph.pattern import Pattern
from driftmap.model.arrays import Bools, Floats, Ints

# A pivot that has cancelled to this share of its diagonal entry is rounding error, not information.
LOST_PIVOT = 2e-15


@inlined
def _panel(pattern: Pattern, entries: Floats, panel: int) -> tuple[Floats, Ints]:
    rows = pattern.rows[pattern.row_start[panel] : pattern.row_start[panel + 1]]
    flat = entries[pattern.entry_start[panel] : pattern.entry_start[panel + 1]]
    return flat.reshape(pattern.first[panel + 1] - pattern.first[panel], len(rows)), rows


@inlined
def _column_start(pattern: Pattern, column: int) -> int:
    panel = pattern.panel_of[column]
    height = pattern.row_start[panel + 1] - pattern.row_start[panel]
    return pattern.entry_start[panel] + (column - pattern.first[panel]) * height


@inlined
def _locate(pattern: Pattern, wanted: Ints, start: int, end: int, where: Ints) -> None:
    """Finds wanted[start:end], which ascend, among the rows of the panel that holds column wanted[start]."""
    panel = pattern.panel_of[wanted[start]]
    base = pattern.row_start[panel]
    at = base + wanted[start] - pattern.first[panel]
    for i in range(start, end):
        while pattern.rows[at] != wanted[i]:
            at += 1
        where[i] = at - base


@inlined
def _add_scaled(total: Floats, scale: float, vector: Floats) -> None:
    for i in range(len(total)):
        total[i] += scale * vector[i]


@inlined
def _dot(a: Floats, b: Floats) -> float:
    total = 0.0
    for i in range(len(a)):
        total += a[i] * b[i]
    return total


@kernel
def assemble(layout: Layout, chart: Chart, weights: Floats, pattern: Pattern) -> Floats:
    """The lower triangle of H, for those weights by factor."""
    entries = np.zeros(pattern.entry_start[-1])
    scratch, jacobian, residual = workspace(layout)
    most = jacobian.shape[1]
    columns, local, where = np.empty(most, np.int64), np.empty(most, np.int64), np.empty(most, np.int64)
    by_column = np.empty((most, len(residual)))
    for f in range(len(weights)):
        if weights[f] <= 0 or layout.row_start[f + 1] == layout.row_start[f]:
            continue
        rows, _ = linearise(layout, chart, f, scratch, jacobian, residual)
        count = _sorted_columns(layout, pattern, f, columns, local)
        for i in range(count):
            for row in range(rows):
                by_column[i, row] = jacobian[row, local[i]]
        for i in range(count):
            if i == 0 or pattern.panel_of[columns[i]] != pattern.panel_of[columns[i - 1]]:
                _locate(pattern, columns, i, count, where)
            start = _column_start(pattern, columns[i])
            for j in range(i, count):
                total = 0.0
                for row in range(rows):
                    total += by_column[i, row] * by_column[j, row]
                entries[start + where[j]] += weights[f] * total
    return entries


@inlined
def _sorted_columns(layout: Layout, pattern: Pattern, f: int, columns: Ints, local: Ints) -> int:
    """Lists the factor's unknown columns in ascending order, with their local ones. Returns their number."""
    count = at = 0
    for i in range(degree_of(layout, f)):
        node = node_at(layout, f, i)
        width, column = width_of(layout, node), pattern.column[node]
        if column >= 0:
            gap = count
            while gap > 0 and columns[gap - 1] > column:
                gap -= 1
                columns[gap + width], local[gap + width] = columns[gap], local[gap]
            for j in range(width):
                columns[gap + j], local[gap + j] = column + j, at + j
            count += width
        at += width
    return count


@kernel
def factorise(pattern: Pattern, entries: Floats, damping: float) -> Bools:
    """Turns H, with its diagonal scaled by 1 + damping, into L in place. Returns the columns with no pivot.

    Such a column is held by a spring as stiff as its diagonal entry, so that the rest can still be solved.
    """
    size, most = len(pattern.slot), widest(pattern.row_start)
    diagonal, lost = np.empty(size), np.zeros(size, np.bool_)
    for column in range(size):
        at = _column_start(pattern, column) + column - pattern.first[pattern.panel_of[column]]
        diagonal[column] = entries[at]
        entries[at] *= 1 + damping
    update, where = np.empty(most), np.empty(most, np.int64)
    for panel in range(len(pattern.first) - 1):
        block, rows = _panel(pattern, entries, panel)
        width, height = block.shape
        for k in range(width):
            _subtract_products(block, k, k, block[k, k:])
            if not block[k, k] > LOST_PIVOT * diagonal[rows[k]]:
                lost[rows[k]] = True
                block[k, k:] = 0.0
                block[k, k] = diagonal[rows[k]] if diagonal[rows[k]] > 0 else 1.0
            scale = 1 / np.sqrt(block[k, k])
            for i in range(k, height):
                block[k, i] *= scale
        for i in range(width, height):
            if i == width or pattern.panel_of[rows[i]] != pattern.panel_of[rows[i - 1]]:
                _locate(pattern, rows, i, height, where)
            update[i:height] = 0.0
            _subtract_products(block, width, i, update[i:height])
            start = _column_start(pattern, rows[i])
            for j in range(i, height):
                entries[start + where[j]] += update[j]
    return lost


@inlined
def _subtract_products(block: Floats, columns: int, row: int, total: Floats) -> None:
    """total −= Σ block[k, row] · block[k, row:] over the first columns, three at a time to save stores."""
    for k in range(0, columns - 2, 3):
        a, b, c = block[k, row:], block[k + 1, row:], block[k + 2, row:]
        a0, b0, c0 = a[0], b[0], c[0]
        for i in range(len(total)):
            total[i] -= a0 * a[i] + b0 * b[i] + c0 * c[i]
    for k in range(columns - columns % 3, columns):
        _add_scaled(total, -block[k, row], block[k, row:])


@kernel
def forward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻¹ x."""
    for panel in range(len(pattern.first) - 1):
        block, rows = _panel(pattern, entries, panel)
        for k in range(len(block)):
            value = x[rows[k]] = x[rows[k]] / block[k, k]
            if value != 0:
                for i in range(k + 1, len(rows)):
                    x[rows[i]] -= block[k, i] * value


@kernel
def backward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻ᵀ x."""
    for panel in range(len(pattern.first) - 2, -1, -1):
        block, rows = _panel(pattern, entries, panel)
        for k in range(len(block) - 1, -1, -1):
            total = x[rows[k]]
            for i in range(k + 1, len(rows)):
                total -= block[k, i] * x[rows[i]]
            x[rows[k]] = total / block[k, k]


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
                for column in range(pattern.first[panel], pattern.first[panel + 1]):
                    place[column] = height
                    height += 1
                panel = _parent(pattern, panel)
        y = np.zeros((count, height))
        for row in range(count):
            for at in range(starts[top + row], starts[top + row + 1]):
                column = pattern.column[slots[at] // dof]
                if column >= 0:
                    y[row, place[column + slots[at] % dof]] += weights[at]
        reached[path[:length]] = False
        _forward_along(pattern, entries, np.sort(path[:length]), place, y)
        for i in range(count):
            for j in range(i + 1):
                out[group, i, j] = out[group, j, i] = _dot(y[i], y[j])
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
        block, rows = _panel(pattern, entries, panel)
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
                _add_scaled(gathered[k + 1 : height], -x[own + k], block[k, k + 1 :])
            for i in range(width, height):
                x[place[rows[i]]] += gathered[i]


@kernel
def selected_inverse(pattern: Pattern, entries: Floats) -> Floats:
    """The entries of H⁻¹ where L has entries."""
    inverse, most = np.zeros(len(entries)), widest(pattern.row_start)
    room, where = np.empty(most * most), np.empty(most, np.int64)
    for panel in range(len(pattern.first) - 2, -1, -1):
        block, rows = _panel(pattern, entries, panel)
        out, _ = _panel(pattern, inverse, panel)
        width, height = block.shape
        joint = room[: height * height].reshape(height, height)
        for i in range(width, height):
            if i == width or pattern.panel_of[rows[i]] != pattern.panel_of[rows[i - 1]]:
                _locate(pattern, rows, i, height, where)
            start = _column_start(pattern, rows[i])
            for j in range(i, height):
                joint[i, j] = joint[j, i] = inverse[start + where[j]]
        for k in range(width - 1, -1, -1):
            scale, below = 1 / block[k, k], block[k, k + 1 :]
            for i in range(k + 1, height):
                out[k, i] = joint[k, i] = joint[i, k] = -scale * _dot(below, joint[i, k + 1 :])
            out[k, k] = joint[k, k] = scale * (scale - _dot(below, out[k, k + 1 :]))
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
                start = _column_start(pattern, column + i) + row
                for j in range(i, width):
                    out[n, i, j] = out[n, j, i] = entries[start + j]
    return out
