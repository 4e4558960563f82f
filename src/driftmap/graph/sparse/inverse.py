"""Parts of the covariance H⁻¹, from H's Cholesky factor L.

The selected inverse follows Takahashi, Fagan and Chen's recursion (1973), and is stored in L's pattern. A
sandwich is B H⁻¹ Bᵀ for a group of rows of a sparse B; in a batch, all are padded with zeros to one size.
"""

import numpy as np
from scipy.sparse import csr_matrix

from driftmap.graph.linearising.linear import Rows
from driftmap.graph.sparse.pattern import Pattern, entry_at, panel_at, places_below
from driftmap.graph.tools.kernel import add_scaled, bare, clear, helper, inlined, kernel
from driftmap.graph.tools.lanes import (
    LANES,
    Pointer,
    add_to_four,
    at,
    copy,
    fetch,
    finish_row,
    load,
    padded,
    plus_product,
    product,
    splat,
    store,
    wipe,
)
from driftmap.graph.tools.ragged import widest
from driftmap.model.arrays import Bools, Floats, Ints


def columns_of(pattern: Pattern, dof: int, slots: Ints) -> Ints:
    """Each slot's column, or -1."""
    first = pattern.column[slots // dof]
    return np.where(first >= 0, first + slots % dof, -1)


def sandwiches(pattern: Pattern, lower: Floats, dof: int, groups: Ints, matrix: Rows) -> Floats:
    """Each is YᵀY with Y = L⁻¹Bᵀ, which is zero off the elimination tree's paths up from B's columns."""
    most, size = widest(groups), len(pattern.slot)
    out, lists = np.zeros((len(groups) - 1, most, most)), np.zeros((3, size + 1), np.int64)
    _sandwiches(pattern, lower, groups, matrix, columns_of(pattern, dof, matrix.slots), lists, out)
    return out


@kernel
def _sandwiches(
    pattern: Pattern, lower: Floats, groups: Ints, matrix: Rows, columns: Ints, lists: Ints, out: Floats
) -> None:
    for group in range(len(out)):
        starts = matrix.starts[groups[group] : groups[group + 1] + 1]
        length, height = _paths(pattern, columns[starts[0] : starts[-1]], lists)
        count, stride = len(starts) - 1, padded(len(starts) - 1)
        room = np.zeros((height + stride, stride))
        y, square = room[:height], room[height:]
        _forward_along(pattern, lower, starts, matrix.entries, columns, lists[1, :length], lists[2], y)
        for i in range(0, count, 4):
            lane = i & -LANES
            add_to_four(
                at(square, i * stride + lane), 1.0, at(y, i), at(y, lane), (stride, height, stride - lane)
            )
        for i in range(count):
            for j in range(i, count):
                out[group, i, j] = out[group, j, i] = square[i, j]


def whitened(pattern: Pattern, lower: Floats, dof: int, matrix: Rows) -> csr_matrix:
    """Yᵀ = B L⁻ᵀ, whose rows are as sparse as the elimination tree is shallow."""
    size, columns = len(pattern.slot), columns_of(pattern, dof, matrix.slots)
    lists, room = np.zeros((3, size + 1), np.int64), np.empty((size, LANES))
    out = Rows(np.zeros(len(matrix.starts), np.int64), np.empty(0, np.int64), np.empty(0))
    _whiten(pattern, lower, matrix, columns, lists, room, out)  # With no room, it only counts.
    out = Rows(out.starts, np.empty(out.starts[-1], np.int64), np.empty(out.starts[-1]))
    _whiten(pattern, lower, matrix, columns, lists, room, out)
    return csr_matrix((out.entries, out.slots, out.starts), shape=(len(out.starts) - 1, size))


@bare
def _whiten(
    pattern: Pattern, lower: Floats, matrix: Rows, columns: Ints, lists: Ints, room: Floats, out: Rows
) -> None:
    for row in range(len(matrix.starts) - 1):
        length, height = _paths(pattern, columns[matrix.starts[row] : matrix.starts[row + 1]], lists)
        out.starts[row + 1] = out.starts[row] + height
        if len(out.entries):
            y, place, starts = room[:height], lists[2], matrix.starts[row : row + 2]
            wipe(at(y, 0), y.size)
            _forward_along(pattern, lower, starts, matrix.entries, columns, lists[1, :length], place, y)
            for panel in lists[1, :length]:
                for column in range(pattern.first[panel], pattern.first[panel + 1]):
                    n = out.starts[row] + place[column]
                    out.slots[n], out.entries[n] = column, y[place[column], 0]


@inlined
def _paths(pattern: Pattern, columns: Ints, lists: Ints) -> tuple[int, int]:
    """Lists the panels from those columns to the root, parents first, and gives their columns places.

    Returns the number of panels and of places.
    """
    reached, path, place = lists[0], lists[1], lists[2]
    length = height = 0
    for column in columns:
        panel, known = pattern.panel_of[column] if column >= 0 else -1, length
        while panel >= 0 and not reached[panel]:
            reached[panel], path[length] = 1, panel
            length += 1
            for own in range(pattern.first[panel], pattern.first[panel + 1]):
                place[own] = height
                height += 1
            below = pattern.row_start[panel] + pattern.first[panel + 1] - pattern.first[panel]
            panel = pattern.panel_of[pattern.rows[below]] if below < pattern.row_start[panel + 1] else -1
        for i in range((length - known) // 2):
            path[known + i], path[length - 1 - i] = path[length - 1 - i], path[known + i]
    for i in range(length):
        reached[path[i]] = 0
    return length, height


@helper
def _forward_along(
    pattern: Pattern,
    lower: Floats,
    starts: Ints,
    entries: Floats,
    columns: Ints,
    path: Ints,
    places: Ints,
    y: Floats,
) -> None:
    """y ← L⁻¹ Bᵀ, from zeros, for B's rows with those starts. The path's columns have their places in y."""
    stride, place = y.shape[1], at(places, 0)
    for row in range(len(starts) - 1):
        for n in range(starts[row], starts[row + 1]):
            if columns[n] >= 0:
                y[place[columns[n]], row] += entries[n]
    for step in range(len(path) - 1, -1, -1):
        rows, width, height = panel_at(pattern, path[step])
        block, own = at(lower, pattern.entry[rows[0]]), at(y, place[rows[0]] * stride)
        for i in range(height):
            target, scale = at(y, place[rows[i]] * stride), 1 / block[i * height + i] if i < width else 1.0
            for j in range(0, stride, LANES):
                total = splat(0.0)
                for k in range(min(i, width)):
                    total = plus_product(total, splat(block[k * height + i]), load(own, k * stride + j))
                finish_row(target, j, total, scale)


def selected_inverse(pattern: Pattern, lower: Floats) -> Floats:
    """The entries of H⁻¹ where L has entries."""
    inverse, stride = np.empty(len(lower)), widest(pattern.row_start) + 2 * LANES
    stack, lists = np.empty(2 * pattern.stack + LANES), np.empty(len(pattern.slot) + stride, np.int64)
    _invert(pattern, lower, np.zeros(stride * stride), stack, lists, inverse)
    return inverse


@bare
def _invert(
    pattern: Pattern, lower: Floats, room: Floats, stack: Floats, lists: Ints, inverse: Floats
) -> None:
    """From the root down. A panel leaves on the stack, for each child, the covariance of its rows below."""
    joint, top = at(room, 0), 0
    for panel in range(len(pattern.first) - 2, -1, -1):
        rows, width, height = panel_at(pattern, panel)
        stride, below, start = padded(height) + LANES, height - width, pattern.entry[rows[0]]
        fetch(at(lower, start - 256), width * height)
        fetch(at(inverse, start - 256), width * height)
        top -= below * below
        for i in range(below):
            copy(at(joint, (width + i) * stride + width), at(stack, top + i * below), below)
        for k in range(width - 1, -1, -1):
            _invert_column(at(lower, start + k * height), k, height, joint, at(inverse, start + k * height))
        top = _hand_down(pattern, panel, joint, lists, stack, top)


@inlined
def _invert_column(column: Pointer, k: int, height: int, joint: Pointer, out: Pointer) -> None:
    """Extends the joint covariance of the rows after k to row k. What lies before or after them is unused."""
    stride, scale = padded(height) + LANES, 1 / column[k]
    own = at(joint, k * stride)
    for j in range((k + 1) & -LANES, height, 2 * LANES):
        low = high = splat(0.0)
        for i in range(k + 1, height):
            entry, known = splat(column[i]), at(joint, i * stride + j)
            low = plus_product(low, entry, load(known, 0))
            high = plus_product(high, entry, load(known, LANES))
        store(own, j, plus_product(splat(0.0), splat(-scale), low))
        store(own, j + LANES, plus_product(splat(0.0), splat(-scale), high))
    own[k] = out[k] = scale * (scale - product(at(column, k + 1), at(own, k + 1), height - k - 1))
    for i in range(k + 1, height):
        joint[i * stride + k] = out[i] = own[i]


@inlined
def _hand_down(pattern: Pattern, panel: int, joint: Pointer, lists: Ints, stack: Floats, top: int) -> int:
    rows, _, height = panel_at(pattern, panel)
    place, where, stride = at(lists, 0), at(lists, len(pattern.slot)), padded(height) + LANES
    for i in range(height):
        place[rows[i]] = i
    for child in pattern.children[pattern.child_start[panel] : pattern.child_start[panel + 1]]:
        below = places_below(pattern, child, place, where)
        for i in range(below):
            source, target = at(joint, where[i] * stride), at(stack, top + i * below)
            for j in range(below):
                target[j] = source[where[j]]
        top += below * below
    return top


def blocks(pattern: Pattern, inverse: Floats, these: Ints, those: Ints, width: int) -> tuple[Floats, Bools]:
    """The symmetric part of the block between each two nodes, and for which of them the inverse holds it.

    A node that has no columns gives zeros.
    """
    out, held = np.zeros((len(these), width, width)), np.ones(len(these), dtype=bool)
    these, those = pattern.column[these], pattern.column[those]
    first = np.minimum(these, those)  # In this order the inverse is read from end to end.
    _blocks(pattern, inverse, np.argsort(first), first, np.maximum(these, those), out, held)
    return out, held


@bare
def _blocks(
    pattern: Pattern, inverse: Floats, order: Ints, first: Ints, last: Ints, out: Floats, held: Bools
) -> None:
    width = out.shape[1]
    for turn, n in enumerate(order):
        fetch(at(inverse, pattern.entry[first[order[min(turn + 8, len(order) - 1)]]]), 4 * LANES)
        a, b, block = first[n], last[n], at(out, n * width * width)
        if a < 0:
            continue
        corner = entry_at(pattern, a, b)
        if corner < 0:
            held[n] = False
            continue
        source, height = at(inverse, corner), pattern.entry[a + 1] - pattern.entry[a]
        for i in range(width):
            for j in range(width):
                entry = 0.5 * (source[j * height + i] if a == b and j < i else source[i * height + j])
                block[i * width + j] += entry
                block[j * width + i] += entry


def near_sandwiches(
    pattern: Pattern, inverse: Floats, dof: int, groups: Ints, matrix: Rows
) -> tuple[Floats, Bools]:
    """Sandwiches from the selected inverse, and for which groups that holds every entry needed."""
    most, room = widest(groups), min(widest(matrix.starts[groups]), widest(pattern.row_start))
    out, held = np.zeros((len(groups) - 1, most, most)), np.empty(len(groups) - 1, dtype=bool)
    columns, lists = columns_of(pattern, dof, matrix.slots), np.full((2, len(pattern.slot)), -1)
    _near_sandwiches(pattern, inverse, groups, matrix, columns, lists, np.empty((room + 1, room)), out, held)
    return out, held


@bare
def _near_sandwiches(
    pattern: Pattern,
    inverse: Floats,
    groups: Ints,
    matrix: Rows,
    columns: Ints,
    lists: Ints,
    joint: Floats,
    out: Floats,
    held: Bools,
) -> None:
    place, distinct = lists[0], lists[1]
    for group in range(len(held)):
        starts, size = matrix.starts[groups[group] : groups[group + 1] + 1], 0
        for column in columns[starts[0] : starts[-1]]:
            if column >= 0 and place[column] < 0:
                place[column], distinct[size] = size, column
                size += 1
        held[group] = size < len(joint) and _gather(pattern, inverse, distinct[:size], joint)
        for row in range(len(starts) - 1 if held[group] else 0):
            times = joint[-1, :size]
            clear(times)
            for n in range(starts[row], starts[row + 1]):
                if columns[n] >= 0:
                    add_scaled(times, matrix.entries[n], joint[place[columns[n]]])
            for other in range(len(starts) - 1):
                for n in range(starts[other], starts[other + 1]):
                    if columns[n] >= 0:
                        out[group, row, other] += matrix.entries[n] * times[place[columns[n]]]
        for i in range(size):
            place[distinct[i]] = -1


@inlined
def _gather(pattern: Pattern, inverse: Floats, columns: Ints, joint: Floats) -> bool:
    """Copies the entries among those columns, unless the pattern lacks one."""
    for i in range(len(columns)):
        for j in range(i + 1):
            n = entry_at(pattern, columns[i], columns[j])
            if n < 0:
                return False
            joint[i, j] = joint[j, i] = inverse[n]
    return True
