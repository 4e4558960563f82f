"""The normal equations H = JᵀJ = L Lᵀ, and solves with L.

H is never stored. Each panel has a *front*: a small dense matrix over the panel's rows, which takes in the
panel's factors and what its children left, gives up the panel's columns of L, and leaves the rest on a stack
for its parent (Duff and Reid's multifrontal method). So the factors are read once and L is written once.
A front's columns are padded to whole lanes, and what lies above its diagonal means nothing.
"""

from typing import NamedTuple

import numpy as np

from driftmap.graph.linearising.linear import (
    Axes,
    Chart,
    Layout,
    add_chained,
    axes_of,
    coordinates,
    degree_of,
    node_at,
    rows_of,
)
from driftmap.graph.linearising.tension import add_tension
from driftmap.graph.sparse.pattern import Pattern, panel_at, places_below
from driftmap.graph.tools.kernel import bare, inlined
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
    prefetch,
    splat,
    store,
    wipe,
)
from driftmap.graph.tools.ragged import widest
from driftmap.model.arrays import Bools, Floats, Ints

# A pivot that has cancelled to this share of its diagonal entry is rounding error, not information.
LOST_PIVOT = 2e-15
ABREAST = 3 * LANES  # Vectors that `backward_many` takes at a time.
STACKED_ROWS = 32  # Of the Jacobian, that go into a front together.
_NONE = np.empty(0)


class _Room(NamedTuple):
    front: Floats
    jacobian: Floats  # Its rows have a lane more than the front's, where variables that are held still go.
    stack: Floats
    diagonal: Floats  # Of H, by column.
    place: Ints  # By column: its row in the front.
    where: Ints


def factorise(
    layout: Layout,
    chart: Chart,
    weights: Floats,
    pattern: Pattern,
    damping: float = 0.0,
    tense: bool = False,
    spare: Floats = _NONE,
) -> tuple[Floats, Bools]:
    """L for those weights by factor, with H's diagonal scaled by 1 + damping; and the columns with no pivot.

    Such a column is held by a spring as stiff as its diagonal entry, so that the rest can still be solved.
    `spare` is an L of this pattern that may be overwritten.
    """
    size, stride = len(pattern.slot), widest(pattern.row_start) + 2 * LANES
    lower, lost = spare if len(spare) else np.empty(pattern.entry[-1] + LANES), np.zeros(size, dtype=bool)
    room = _Room(
        *(np.empty(stride * stride), np.zeros((STACKED_ROWS + 1) * stride), np.empty(pattern.stack + LANES)),
        *(np.zeros(size), np.empty(size, np.int64), np.empty(stride + len(layout.places), np.int64)),
    )
    _factorise(layout, chart, axes_of(layout), weights, pattern, damping, tense, room, lower, lost)
    return lower, lost


@bare
def _factorise(
    layout: Layout,
    chart: Chart,
    axes: Axes,
    weights: Floats,
    pattern: Pattern,
    damping: float,
    tense: bool,
    room: _Room,
    lower: Floats,
    lost: Bools,
) -> None:
    front, place, diagonal, top = at(room.front, 0), at(room.place, 0), at(room.diagonal, 0), 0
    for panel in range(len(pattern.first) - 1):
        rows, width, height = panel_at(pattern, panel)
        stride = padded(height) + LANES
        wipe(front, padded(height) * stride)
        for i in range(height):
            place[rows[i]] = i
        _add_factors(layout, chart, axes, weights, pattern, panel, tense, room)
        for i in range(height):
            diagonal[rows[i]] += front[i * stride + i]
        for i in range(width):
            front[i * stride + i] += damping * diagonal[rows[i]]
        top = _add_children(pattern, panel, room, top)
        _eliminate(front, width, height, at(diagonal, rows[0]), lost[rows[0] :])
        fetch(at(lower, pattern.entry[rows[0]] + width * height), 128)
        for k in range(width):
            copy(at(lower, pattern.entry[rows[k]] + k), at(front, k * stride + k), height - k)
        for k in range(width, height):
            copy(at(room.stack, top), at(front, k * stride + k), height - k)
            top += height - k


@inlined
def _add_factors(
    layout: Layout,
    chart: Chart,
    axes: Axes,
    weights: Floats,
    pattern: Pattern,
    panel: int,
    tense: bool,
    room: _Room,
) -> None:
    height, front, places = panel_at(pattern, panel)[2], at(room.front, 0), at(room.where, 0)
    stride, jacobian, stacked = padded(height) + LANES, at(room.jacobian, 0), 0
    for n in range(pattern.factor_start[panel], pattern.factor_start[panel + 1]):
        f = pattern.factors[n]
        _fetch_factor(layout, pattern.factors[min(n + 2, pattern.factor_start[-1] - 1)])
        rows, width = rows_of(layout, f), layout.column_start[f + 1] - layout.column_start[f]
        if weights[f] == 0 or not (rows or tense):
            continue
        for i in range(degree_of(layout, f) if rows else 1):
            column = at(pattern.column, node_at(layout, f, i))[0]
            places[i] = at(room.place, column)[0] if column >= 0 else stride - LANES
        if tense:
            add_tension(layout, chart, f, weights[f], places, front, height, stride)
        coordinates(layout, chart, f, axes)
        root, scale = at(layout.root, layout.root_start[f]), np.sqrt(weights[f])
        for row in range(rows):
            if stacked == STACKED_ROWS:
                stacked = _add_gram(front, jacobian, stacked, height)
            add_chained(
                layout, chart, f, axes, at(root, row * width), scale, places, at(jacobian, stacked * stride)
            )
            stacked += 1
    _add_gram(front, jacobian, stacked, height)


@inlined
def _fetch_factor(layout: Layout, f: int) -> None:
    """Factors are read in the order of their panels, which the processor can't foresee."""
    root, terms, size = at(layout.root_start, f), at(layout.term_start, f), layout.term_value.shape[1]
    fetch(at(layout.root, root[0]), root[1] - root[0])
    fetch(at(layout.term_value, terms[0] * size), (terms[1] - terms[0]) * size)
    prefetch(at(layout.term_node, terms[0]))


@inlined
def _add_gram(front: Pointer, vectors: Pointer, count: int, height: int) -> int:
    """Adds Σ v vᵀ and wipes the vectors. Returns how many are left."""
    stride = padded(height) + LANES
    for i in range(0, height if count else 0, 4):
        lane = i & -LANES
        shape = stride, count, padded(height) - lane
        add_to_four(at(front, i * stride + lane), 1.0, at(vectors, i), at(vectors, lane), shape)
    wipe(vectors, count * stride)
    return 0


@inlined
def _add_children(pattern: Pattern, panel: int, room: _Room, top: int) -> int:
    """Takes what they left off the stack. Returns its new top."""
    stride, where = padded(panel_at(pattern, panel)[2]) + LANES, at(room.where, 0)
    for n in range(pattern.child_start[panel + 1] - 1, pattern.child_start[panel] - 1, -1):
        size = places_below(pattern, pattern.children[n], at(room.place, 0), where)
        top -= size * (size + 1) // 2
        left = at(room.stack, top)
        for i in range(size):
            column = at(room.front, where[i] * stride)
            for j in range(i, size):
                column[where[j]] += left[j]
            left = at(left, size - i - 1)
    return top


@inlined
def _eliminate(front: Pointer, width: int, height: int, diagonal: Pointer, lost: Bools) -> None:
    """Turns the first columns into L's, and the rest into their Schur complement, four columns at a time."""
    end = padded(height)
    stride = end + LANES
    for first in range(0, height, 4):
        lane = first & -LANES
        shape = stride, min(first, width), end - lane
        add_to_four(at(front, first * stride + lane), -1.0, at(front, first), at(front, lane), shape)
        for k in range(first, min(first + 4, width)):
            own = at(front, k * stride)
            if not own[k] > LOST_PIVOT * abs(diagonal[k]):
                wipe(own, end)
                lost[k], own[k] = True, diagonal[k] if diagonal[k] > 0 else 1.0
            scale = splat(1 / np.sqrt(own[k]))
            for j in range(lane, end, LANES):
                store(own, j, plus_product(splat(0.0), scale, load(own, j)))
            for later in range(k + 1, first + 4):
                other, scale = at(front, later * stride), splat(-own[later])
                for j in range(lane, end, LANES):
                    store(other, j, plus_product(load(other, j), scale, load(own, j)))


@bare
def forward(pattern: Pattern, entries: Floats, vector: Floats) -> None:
    """vector ← L⁻¹ vector."""
    x, own = at(vector, 0), at(entries, 0)
    for panel in range(len(pattern.first) - 1):
        rows, width, height = panel_at(pattern, panel)
        for k in range(width):
            if x[rows[k]] != 0:
                x[rows[k]] = known = x[rows[k]] / own[k]
                for i in range(k + 1, height):
                    x[rows[i]] -= known * own[i]
            own = at(own, height)


@bare
def backward(pattern: Pattern, entries: Floats, vector: Floats) -> None:
    """vector ← L⁻ᵀ vector."""
    x, own = at(vector, 0), at(entries, pattern.entry[-1])
    for panel in range(len(pattern.first) - 2, -1, -1):
        rows, width, height = panel_at(pattern, panel)
        fetch(at(own, -width * height - 256), width * height)
        for k in range(width - 1, -1, -1):
            own, total = at(own, -height), x[rows[k]]
            for i in range(height - 1, k, -1):  # The newest last, so that the rest needn't wait for it.
                total -= own[i] * x[rows[i]]
            x[rows[k]] = total / own[k]


@bare
def backward_many(pattern: Pattern, entries: Floats, vectors: Floats) -> None:
    """The same for each column of `vectors`, which has a multiple of `ABREAST` of them."""
    stride, own = vectors.shape[1], at(entries, pattern.entry[-1])
    for panel in range(len(pattern.first) - 2, -1, -1):
        rows, width, height = panel_at(pattern, panel)
        for k in range(width - 1, -1, -1):
            own = at(own, -height)
            for j in range(0, stride, ABREAST):
                a = b = c = splat(0.0)
                for i in range(height - 1, k, -1):
                    x, entry = at(vectors, rows[i] * stride + j), splat(own[i])
                    a, b = plus_product(a, entry, load(x, 0)), plus_product(b, entry, load(x, LANES))
                    c = plus_product(c, entry, load(x, 2 * LANES))
                x, scale = at(vectors, rows[k] * stride + j), 1 / own[k]
                finish_row(x, 0, a, scale)
                finish_row(x, LANES, b, scale)
                finish_row(x, 2 * LANES, c, scale)
