"""The normal equations H = JᵀJ = L Lᵀ, panel by panel: assembly, factoring and solves."""

import numpy as np

from driftmap.graph.kernel import add_scaled, bare, clear, inlined, kernel
from driftmap.graph.linear import Chart, Layout, degree_of, linearise, node_at, rows_of, width_of
from driftmap.graph.pattern import Pattern, diagonal_at, locate, scatter
from driftmap.graph.ragged import widest
from driftmap.model.arrays import Bools, Floats, Ints

# A pivot that has cancelled to this share of its diagonal entry is rounding error, not information.
LOST_PIVOT = 2e-15


def assemble(
    layout: Layout, chart: Chart, weights: Floats, pattern: Pattern, onto: Floats | None = None
) -> Floats:
    """The lower triangle of H for those weights by factor, which may be negative, added onto any given."""
    entries, (height, width) = np.zeros(pattern.entry[-1]) if onto is None else onto, layout.jacobian.shape
    lists, room = np.empty((3, width), np.int64), np.empty((2, max(height, width) * width))
    _assemble(layout, chart, weights, pattern, lists, room, entries)
    return entries


@bare
def _assemble(
    layout: Layout,
    chart: Chart,
    weights: Floats,
    pattern: Pattern,
    lists: Ints,
    room: Floats,
    entries: Floats,
) -> None:
    place, where, jacobian, gram = lists[1], lists[2], room[0], room[1]
    for f in range(len(weights)):
        rows = rows_of(layout, f)
        if weights[f] == 0 or rows == 0:
            continue
        linearise(layout, chart, f)
        count, width = _sorted_columns(layout, pattern, f, lists[0], place)
        columns = lists[0, :count]
        clear(jacobian[: rows * count])
        for row in range(rows):
            source, ordered = layout.jacobian[row], jacobian[row * count :]
            for i in range(width):
                if place[i] >= 0:
                    ordered[place[i]] += source[i]
        if count:
            _gram(jacobian, rows, count, gram)
        for i in range(count):
            if i == 0 or pattern.panel_of[columns[i]] != pattern.panel_of[columns[i - 1]]:
                locate(pattern, columns, i, where)
            scatter(entries[pattern.entry[columns[i]] :], where[i:count], weights[f], gram[i * count + i :])


@kernel
def _gram(matrix: Floats, rows: int, columns: int, out: Floats) -> None:
    shaped = matrix[: rows * columns].reshape(rows, columns)
    np.dot(shaped.T, shaped, out[: columns * columns].reshape(columns, columns))


@inlined
def _sorted_columns(layout: Layout, pattern: Pattern, f: int, columns: Ints, place: Ints) -> tuple[int, int]:
    """Lists the factor's unknown columns in ascending order, and each local column's place in that, or -1.

    Returns the numbers of both. A node that the factor names twice is listed once.
    """
    count = at = 0
    for i in range(degree_of(layout, f)):
        node = node_at(layout, f, i)
        width, column = width_of(layout, node), pattern.column[node]
        gap = _first_from(columns, count, column)
        if column >= 0 and (gap == count or columns[gap] != column):
            for j in range(count - 1, gap - 1, -1):
                columns[j + width] = columns[j]
            for j in range(width):
                columns[gap + j] = column + j
            count += width
    for i in range(degree_of(layout, f)):
        node = node_at(layout, f, i)
        gap = _first_from(columns, count, pattern.column[node])
        for j in range(width_of(layout, node)):
            place[at] = gap + j if pattern.column[node] >= 0 else -1
            at += 1
    return count, at


@inlined
def _first_from(ascending: Ints, count: int, value: int) -> int:
    while count > 0 and ascending[count - 1] >= value:
        count -= 1
    return count


@inlined
def _subtract_products(vectors: Floats, stride: int, count: int, total: Floats) -> None:
    """total −= Σ v[0] · v, over vectors that start `stride` apart. Three at a time saves stores."""
    for k in range(0, count - 2, 3):
        a, b, c = vectors[k * stride :], vectors[(k + 1) * stride :], vectors[(k + 2) * stride :]
        a0, b0, c0 = a[0], b[0], c[0]
        for i in range(len(total)):
            total[i] -= a0 * a[i] + b0 * b[i] + c0 * c[i]
    for k in range(count - count % 3, count):
        add_scaled(total, -vectors[k * stride], vectors[k * stride :])


def factorise(pattern: Pattern, entries: Floats, damping: float = 0.0) -> Bools:
    """Turns H, with its diagonal scaled by 1 + damping, into L in place. Returns the columns with no pivot.

    Such a column is held by a spring as stiff as its diagonal entry, so that the rest can still be solved.
    """
    size, most = len(pattern.slot), widest(pattern.row_start)
    lost = np.zeros(size, dtype=bool)
    _factorise(pattern, entries, damping, np.empty(size), np.empty(most), np.empty(most, np.int64), lost)
    return lost


@bare
def _factorise(
    pattern: Pattern,
    entries: Floats,
    damping: float,
    diagonal: Floats,
    update: Floats,
    where: Ints,
    lost: Bools,
) -> None:
    for column in range(len(diagonal)):
        diagonal[column] = entries[diagonal_at(pattern, column)]
        entries[diagonal_at(pattern, column)] *= 1 + damping
    for panel in range(len(pattern.first) - 1):
        rows = pattern.rows[pattern.row_start[panel] : pattern.row_start[panel + 1]]
        block, width, height = (
            entries[pattern.entry[rows[0]] :],
            pattern.first[panel + 1] - rows[0],
            len(rows),
        )
        for k in range(width):
            own = block[k * height + k : (k + 1) * height]
            _subtract_products(block[k:], height, k, own)
            if not own[0] > LOST_PIVOT * abs(diagonal[rows[k]]):
                lost[rows[k]] = True
                clear(own)
                own[0] = diagonal[rows[k]] if diagonal[rows[k]] > 0 else 1.0
            scale = 1 / np.sqrt(own[0])
            for i in range(len(own)):
                own[i] *= scale
        for i in range(width, height):
            if i == width or pattern.panel_of[rows[i]] != pattern.panel_of[rows[i - 1]]:
                locate(pattern, rows, i, where)
            clear(update[i:height])
            _subtract_products(block[i:], height, width, update[i:height])
            scatter(entries[pattern.entry[rows[i]] :], where[i:height], 1.0, update[i:])


@bare
def forward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻¹ x."""
    for panel in range(len(pattern.first) - 1):
        rows = pattern.rows[pattern.row_start[panel] : pattern.row_start[panel + 1]]
        for k in range(pattern.first[panel + 1] - rows[0]):
            if x[rows[k]] != 0:
                own = entries[pattern.entry[rows[k]] + k :]
                x[rows[k]] /= own[0]
                scatter(x, rows[k + 1 :], -x[rows[k]], own[1:])


@bare
def backward(pattern: Pattern, entries: Floats, x: Floats) -> None:
    """x ← L⁻ᵀ x."""
    for panel in range(len(pattern.first) - 2, -1, -1):
        rows = pattern.rows[pattern.row_start[panel] : pattern.row_start[panel + 1]]
        for k in range(pattern.first[panel + 1] - rows[0] - 1, -1, -1):
            own, below, total = entries[pattern.entry[rows[k]] + k :], rows[k:], x[rows[k]]
            for i in range(1, len(below)):
                total -= own[i] * x[below[i]]
            x[rows[k]] = total / own[0]
