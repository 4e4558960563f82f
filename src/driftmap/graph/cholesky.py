"""The normal equations H = JᵀJ = L Lᵀ, panel by panel: assembly, factoring and solves."""

import numpy as np

from driftmap.graph.kernel import add_scaled, inlined, kernel
from driftmap.graph.linear import Chart, Layout, degree_of, linearise, node_at, widest, width_of, workspace
from driftmap.graph.pattern import Pattern, column_at, locate, panel_at
from driftmap.model.arrays import Bools, Floats, Ints

# A pivot that has cancelled to this share of its diagonal entry is rounding error, not information.
LOST_PIVOT = 2e-15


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
                locate(pattern, columns, i, count, where)
            start = column_at(pattern, columns[i])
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
        at = column_at(pattern, column) + column - pattern.first[pattern.panel_of[column]]
        diagonal[column] = entries[at]
        entries[at] *= 1 + damping
    update, where = np.empty(most), np.empty(most, np.int64)
    for panel in range(len(pattern.first) - 1):
        block, rows = panel_at(pattern, entries, panel)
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
                locate(pattern, rows, i, height, where)
            update[i:height] = 0.0
            _subtract_products(block, width, i, update[i:height])
            start = column_at(pattern, rows[i])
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
        add_scaled(total, -block[k, row], block[k, row:])


@kernel
def forward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻¹ x."""
    for panel in range(len(pattern.first) - 1):
        block, rows = panel_at(pattern, entries, panel)
        for k in range(len(block)):
            value = x[rows[k]] = x[rows[k]] / block[k, k]
            if value != 0:
                for i in range(k + 1, len(rows)):
                    x[rows[i]] -= block[k, i] * value


@kernel
def backward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻ᵀ x."""
    for panel in range(len(pattern.first) - 2, -1, -1):
        block, rows = panel_at(pattern, entries, panel)
        for k in range(len(block) - 1, -1, -1):
            total = x[rows[k]]
            for i in range(k + 1, len(rows)):
                total -= block[k, i] * x[rows[i]]
            x[rows[k]] = total / block[k, k]
