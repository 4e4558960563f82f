"""The loops that NumPy can't vectorise.

A factor L · diag(pivots) · Lᵀ keeps the part of L below its unit diagonal, by column, in `starts`, `rows`
and `values`. The rows of a column may be in any order.
"""

import numpy as np
from numpy.typing import NDArray

from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

Rows = NDArray[np.int32]  # Half the memory of `Ints`, in the largest arrays that the audit holds.


@compiled
def add_factors(
    blocks: Floats, gradient: Floats, a: Ints, b: Ints, pair: Ints, residual: Floats, ja: Floats, jb: Floats
) -> None:
    """Adds JᵀJ and Jᵀr. Block v is variable v's own; block `pair` has the lower variable down its side."""
    for n in range(len(a)):
        u, v, p = a[n], b[n], pair[n]
        if u == v:
            continue  # A pose measured against itself has a constant residual.
        for r in range(residual.shape[1]):
            for i in range(ja.shape[2]):
                gradient[u, i] += ja[n, r, i] * residual[n, r]
                for j in range(ja.shape[2]):
                    blocks[u, i, j] += ja[n, r, i] * ja[n, r, j]
                for j in range(jb.shape[2]):
                    if u < v:
                        blocks[p, i, j] += ja[n, r, i] * jb[n, r, j]
                    else:
                        blocks[p, j, i] += ja[n, r, i] * jb[n, r, j]
            for i in range(jb.shape[2]):
                gradient[v, i] += jb[n, r, i] * residual[n, r]
                for j in range(jb.shape[2]):
                    blocks[v, i, j] += jb[n, r, i] * jb[n, r, j]


@compiled
def forward(starts: Ints, rows: Rows, values: Floats, x: Floats) -> None:
    """Replaces x by L⁻¹ x. L may have fewer columns than rows."""
    for j in range(len(starts) - 1):
        known = x[j]
        if known != 0.0:
            for at in range(starts[j], starts[j + 1]):
                x[rows[at]] -= values[at] * known


@compiled
def inverse_columns(
    starts: Ints, rows: Rows, values: Floats, scales: Floats, wanted: Ints, negligible: float
) -> tuple[Floats, Rows, Ints]:
    """Those columns of diag(scales) · L⁻¹, as the data, indices and bounds of a sparse matrix's rows.

    A negative one is empty. The cost is that of the entries, which end where they have decayed to a
    `negligible` share of the first. L has a column for each scale, and its later rows are left unscaled.
    """
    x, stop = np.zeros(len(starts) - 1), len(scales)
    data, indices = np.empty(2 * len(x)), np.empty(2 * len(x), np.int32)
    bounds, end, touched = np.zeros(len(wanted) + 1, np.int64), 0, np.zeros(len(x), np.bool_)
    later = np.empty(len(x), np.int32)
    for n, first in enumerate(wanted):
        if end + len(x) > len(data):
            data, indices = np.concatenate((data, data)), np.concatenate((indices, indices))
        j, last, count = first, first, 0
        if first >= 0:
            x[first] = 1.0
        while 0 <= j <= last:
            known, x[j] = x[j], 0.0
            if abs(known) * scales[j] > negligible * scales[first]:
                data[end], indices[end] = known * scales[j], j
                end += 1
                for at in range(starts[j], starts[j + 1]):
                    i = rows[at]
                    x[i] -= values[at] * known
                    if i < stop:
                        last = max(last, i)
                    elif not touched[i]:
                        touched[i], later[count] = True, i
                        count += 1
            j += 1
        for i in later[:count]:
            data[end], indices[end], x[i], touched[i] = x[i], i, 0.0, False
            end += 1
        bounds[n + 1] = end
    return data[:end], indices[:end], bounds


@compiled
def backward(starts: Ints, rows: Rows, values: Floats, x: Floats) -> None:
    """Replaces x by L⁻ᵀ x."""
    for j in range(len(starts) - 2, -1, -1):
        total = x[j]
        for at in range(starts[j], starts[j + 1]):
            total -= values[at] * x[rows[at]]
        x[j] = total


@compiled
def selected_inverse(
    starts: Ints, rows: Rows, values: Floats, pivots: Floats, diagonal: Floats, inverse: Floats
) -> None:
    """Fills in the inverse's diagonal, and its entries where L has one, by Takahashi's recursion.

    Columns beyond the last pivot must be filled in already.
    """
    weight, total = np.zeros(len(diagonal)), np.zeros(len(diagonal))
    for j in range(len(pivots) - 1, -1, -1):
        for at in range(starts[j], starts[j + 1]):
            weight[rows[at]], total[rows[at]] = values[at], 0.0
        for at in range(starts[j], starts[j + 1]):
            k, mine = rows[at], values[at]
            gathered = diagonal[k] * mine
            # Rows outside column j have weight zero, and their totals are never read: no branch is needed.
            for below in range(starts[k], starts[k + 1]):
                gathered += inverse[below] * weight[rows[below]]
                total[rows[below]] += inverse[below] * mine
            total[k] += gathered
        variance = 1.0 / pivots[j]
        for at in range(starts[j], starts[j + 1]):
            inverse[at], weight[rows[at]] = -total[rows[at]], 0.0
            variance -= values[at] * inverse[at]
        diagonal[j] = variance


@compiled
def entries_at(starts: Ints, rows: Rows, inverse: Floats, diagonal: Floats, low: Rows, high: Rows) -> Floats:
    """Looks up entries that a selected inverse has. Here the rows of a column must be sorted."""
    found = np.empty(len(low))
    for n in range(len(low)):
        at, stop = starts[low[n]], starts[low[n] + 1]
        while stop - at > 1:
            middle = (at + stop) // 2
            if rows[middle] <= high[n]:
                at = middle
            else:
                stop = middle
        found[n] = diagonal[low[n]] if low[n] == high[n] else inverse[at]
    return found


@compiled
def own_blocks(starts: Ints, rows: Rows, diagonal: Floats, inverse: Floats, columns: Ints) -> Floats:
    """Each variable's block of a selected inverse. `columns` is negative for a coordinate held fixed."""
    count, dof = columns.shape
    blocks = np.zeros((count, dof, dof))
    for v in range(count):
        for i in range(dof):
            column = columns[v, i]
            if column < 0:
                continue
            blocks[v, i, i] = diagonal[column]
            for at in range(starts[column], starts[column + 1]):
                for j in range(dof):
                    if rows[at] == columns[v, j]:
                        blocks[v, i, j] = blocks[v, j, i] = inverse[at]
    return blocks


@compiled
def eliminate(
    first: Rows, below: Rows, entries: Floats, stop: int, room: int, negligible: float
) -> tuple[Ints, Rows, Floats, Floats]:
    """Left-looking LDLᵀ of the first `stop` columns of a lower triangle whose columns start at the diagonal.

    The later columns come back as the Schur complement: its diagonal in the pivots, the rest in the values.
    A row from `stop` on is left out of a column once its coupling, relative to the diagonals, is `negligible`
    in every column that fills it in. The starts come back empty if `room` entries aren't enough.
    """
    size = len(first) - 1
    starts, pivots = np.zeros(size + 1, np.int64), np.empty(size)
    rows, values = np.empty(room, np.int32), np.empty(room)
    # Each row's entries in eliminated columns, as a linked list.
    newest, older, column_of = np.full(size, -1, np.int32), np.empty(room, np.int32), np.empty(room, np.int32)
    total, strength, touched = np.zeros(size), np.full(size, -1.0), np.empty(size, np.int32)
    for j in range(size):
        pivot, count = entries[first[j]], 0
        for at in range(first[j] + 1, first[j + 1]):
            total[below[at]], strength[below[at]], touched[count] = entries[at], np.inf, below[at]
            count += 1
        link = newest[j]
        while link >= 0:
            k = column_of[link]
            scale = values[link] * pivots[k]
            pivot -= scale * values[link]
            for at in range(starts[k], starts[k + 1]):
                i = rows[at]
                if i > j:
                    if strength[i] < 0:
                        total[i], touched[count] = 0.0, i
                        count += 1
                    total[i] -= scale * values[at]
                    strength[i] = max(strength[i], values[at] ** 2 * abs(pivots[k]))
            link = older[link]
        end = starts[j]
        if end + count > room:
            return starts[:0], rows, values, pivots
        for i in touched[:count]:
            if j >= stop:
                rows[end], values[end] = i, total[i]
                end += 1
            elif i < stop or strength[i] > negligible**2 * entries[first[i]]:
                rows[end], values[end], column_of[end] = i, total[i] / pivot, j
                older[end], newest[i] = newest[i], end
                end += 1
            strength[i] = -1.0
        pivots[j], starts[j + 1] = pivot, end
    return starts, rows[: starts[size]], values[: starts[size]], pivots
