"""The information matrix of the whole belief, H = Jᵀ Λ J = L Lᵀ, in sparse 3 × 3 blocks.

A variable's coordinate is a *slot*, node · dof + coordinate, and slots go in *triples*: a landmark or a pose
in the plane is one, and a pose in space two. H is assembled straight into L's storage. qdldl orders the
triples and finds the fill. A diagonal block of L is kept inverted, with zeros for any slot that is held
still.
"""

from typing import NamedTuple

import numpy as np
import qdldl
from numpy.typing import NDArray
from scipy.sparse import csc_matrix

from driftmap.gaussian.blocks import (
    ZERO,
    add_applied,
    entry_at,
    load,
    negated,
    plus_product,
    store,
    transposed,
)
from driftmap.gaussian.kernel import kernel
from driftmap.model.arrays import Bools, Floats, Ints

# A pivot that has cancelled to this share of its diagonal entry is rounding error, not information.
LOST_PIVOT = 2e-15
NEGATIVE_PIVOT = 1e-9  # One that is this far below zero shows that H is indefinite.


class Sparse(NamedTuple):
    """A matrix by rows."""

    starts: Ints
    columns: NDArray[np.int32]
    entries: Floats


class Pattern(NamedTuple):
    """Where L has blocks. Its columns are triples, in the order of elimination."""

    column: Ints  # By triple, or -1.
    slots: Ints  # Three for each column.
    free: Bools  # Likewise: the slot is an unknown.
    starts: Ints
    rows: Ints  # Ascending in each column, from the diagonal.
    reach: Ints  # (rows of J, width): the column of each of J's entries, or -1.
    entry_starts: Ints  # By column, into the next:
    entries: Ints  # J's entries, as positions in `reach`.


def analyse(triples: Ints, used: Bools, information: Sparse, free: Bools) -> Pattern:
    """For a J whose rows have entries in those triples, and `free` slots. Only the `used` rows count."""
    column, reach = _numbered(triples, used, information.starts, free)
    unknown = np.flatnonzero(column >= 0)
    size = len(unknown)
    starts, rows = np.zeros(1, dtype=np.int64), np.empty(0, dtype=np.int64)
    if size:
        upper_starts, upper_rows = _adjacency(reach, *_by_column(reach, size), information)
        identity = np.zeros(len(upper_rows))
        identity[upper_starts[1:] - 1] = 1.0
        stand_in = csc_matrix((identity, upper_rows, upper_starts), shape=(size, size))
        lower, _, order = qdldl.Solver(stand_in, upper=True).factors()
        starts = lower.indptr + np.arange(size + 1)
        rows = np.insert(lower.indices.astype(np.int64), lower.indptr[:-1], np.arange(size))
        unknown, place = unknown[order], np.full(size + 1, -1)
        column[unknown] = place[order] = np.arange(size)
        reach = place[reach]
    slots = (3 * unknown[:, None] + np.arange(3)).ravel()
    return Pattern(column, slots, free[slots], starts, rows, reach, *_by_column(reach, size))


@kernel
def _numbered(triples: Ints, used: Bools, starts: Ints, free: Bools) -> tuple[Ints, Ints]:
    column, reach, size = np.full(len(free) // 3, -1), np.full(triples.shape, -1), 0
    for row in range(len(triples)):
        for k in range(triples.shape[1] if used[row] and starts[row + 1] > starts[row] else 0):
            triple = triples[row, k]
            if free[3 * triple] or free[3 * triple + 1] or free[3 * triple + 2]:
                column[triple], reach[row, k] = 0, triple
    for triple in range(len(column)):
        if column[triple] == 0:
            column[triple], size = size, size + 1
    for row in range(len(triples)):
        for k in range(triples.shape[1]):
            reach[row, k] = column[reach[row, k]] if reach[row, k] >= 0 else -1
    return column, reach


@kernel
def _by_column(reach: Ints, size: int) -> tuple[Ints, Ints]:
    flat, starts = reach.reshape(-1), np.zeros(size + 2, np.int64)
    for column in flat:
        starts[column + 2] += column >= 0
    for j in range(size + 1):
        starts[j + 1] += starts[j]
    entries = np.empty(starts[-1], np.int64)
    for n, column in enumerate(flat):
        if column >= 0:
            entries[starts[column + 1]] = n
            starts[column + 1] += 1
    return starts[:-1], entries


@kernel
def _adjacency(reach: Ints, entry_starts: Ints, entries: Ints, information: Sparse) -> tuple[Ints, Ints]:
    """H's upper triangle by columns, each of which is ascending."""
    size, width, (linked_starts, linked, _) = len(entry_starts) - 1, reach.shape[1], information
    starts, rows, count = np.zeros(size + 1, np.int64), np.empty(8 * size, np.int64), 0
    seen, listed, own = np.full(len(reach), -1), np.full(size, -1), np.empty(size, np.int64)
    for j in range(size):
        length = 0
        for n in range(entry_starts[j], entry_starts[j + 1]):
            row = entries[n] // width
            for p in range(linked_starts[row], linked_starts[row + 1]):
                other = linked[p]
                if seen[other] != j:
                    seen[other] = j
                    for k in range(width):
                        i = reach[other, k]
                        if 0 <= i < j and listed[i] != j:
                            listed[i], place = j, length
                            while place and own[place - 1] > i:
                                own[place], place = own[place - 1], place - 1
                            own[place], length = i, length + 1
        if count + length >= len(rows):
            rows = np.concatenate((rows, np.empty_like(rows)))
        for n in range(length):
            rows[count + n] = own[n]
        rows[count + length] = j
        count = starts[j + 1] = count + length + 1
    return starts, rows[:count]


@kernel
def assemble(pattern: Pattern, jacobian: Floats, information: Sparse, out: Floats) -> None:
    """Writes H's lower triangle. The Jacobian has three numbers for each entry of `pattern.reach`."""
    _, _, _, starts, rows, reach, entry_starts, entries = pattern
    linked_starts, linked, weights = information
    size, width = len(starts) - 1, reach.shape[1]
    place, seen, listed = np.empty(size, np.int64), np.full(len(reach), -1), np.empty(len(reach), np.int64)
    half = np.empty((len(reach), 3))  # One column of Λ J.
    for j in range(size):
        count = 0
        for p in range(starts[j], starts[j + 1]):
            place[rows[p]] = p
            store(out, p, ZERO)
        for n in range(entry_starts[j], entry_starts[j + 1]):
            entry = entries[n]
            row, x, y, z = entry // width, jacobian[entry, 0], jacobian[entry, 1], jacobian[entry, 2]
            for p in range(linked_starts[row], linked_starts[row + 1]):
                other, weight = linked[p], weights[p]
                if seen[other] != j:
                    seen[other], listed[count], count = j, other, count + 1
                    half[other, 0], half[other, 1], half[other, 2] = weight * x, weight * y, weight * z
                else:
                    half[other, 0] += weight * x
                    half[other, 1] += weight * y
                    half[other, 2] += weight * z
        for n in range(count):
            other = listed[n]
            x, y, z = half[other, 0], half[other, 1], half[other, 2]
            for k in range(width):
                if reach[other, k] >= j:
                    p, entry = place[reach[other, k]], other * width + k
                    for i in range(3):
                        slope = jacobian[entry, i]
                        out[p, 3 * i] += slope * x
                        out[p, 3 * i + 1] += slope * y
                        out[p, 3 * i + 2] += slope * z


@kernel
def add_symmetric(pattern: Pattern, matrix: Floats, these: Ints, those: Ints, blocks: Floats) -> None:
    """Adds each block between two triples, and its transpose, where the pattern has room."""
    for n in range(len(blocks)):
        i, j = pattern.column[these[n]], pattern.column[those[n]]
        p = entry_at(pattern.starts, pattern.rows, max(i, j), min(i, j)) if min(i, j) >= 0 else -1
        for a in range(3 if p >= 0 else 0):
            for b in range(3):
                matrix[p, 3 * a + b] += (i >= j) * blocks[n, a, b] + (i <= j) * blocks[n, b, a]


@kernel
def factorise(pattern: Pattern, matrix: Floats, damping: float) -> Bools:
    """Turns H, with its diagonal scaled by 1 + damping, into L. Returns the slots that have no pivot.

    Such a slot is held by a spring as stiff as its diagonal entry, so that the rest can still be solved.
    If its pivot is negative it is held still, since no spring would keep the next pivots from running away.
    """
    starts, rows, free, size = pattern.starts, pattern.rows, pattern.free, len(pattern.starts) - 1
    lost, place = np.zeros(3 * size, np.bool_), np.empty(size, np.int64)
    # The finished columns whose next block is in row j wait in a list, from first[j] through `following`.
    first, following, done = np.full(size, -1), np.empty(size, np.int64), starts[:-1].copy()
    own = np.zeros((1, 9))
    for j in range(size):
        top = starts[j]
        for p in range(top, starts[j + 1]):
            place[rows[p]] = p
        diagonal = matrix[top, 0], matrix[top, 4], matrix[top, 8]
        k = first[j]
        while k >= 0:
            after, right = following[k], negated(transposed(load(matrix, done[k])))
            for p in range(done[k], starts[k + 1]):
                target = place[rows[p]]
                store(matrix, target, plus_product(load(matrix, target), load(matrix, p), right))
            done[k] += 1
            if done[k] < starts[k + 1]:
                following[k], first[rows[done[k]]] = first[rows[done[k]]], k
            k = after
        for a in range(3):  # Its Cholesky factor, with the diagonal inverted.
            pivot = matrix[top, 4 * a] + damping * diagonal[a]
            for b in range(a):
                entry = matrix[top, 3 * a + b] - (own[0, 3 * a] * own[0, 3] if b else 0.0)
                own[0, 3 * a + b] = entry * own[0, 4 * b]
                pivot -= own[0, 3 * a + b] ** 2
            if free[3 * j + a] and not pivot > LOST_PIVOT * abs(diagonal[a]):
                spring = max(abs(diagonal[a]), 1.0)
                lost[3 * j + a], pivot = True, spring if pivot > -NEGATIVE_PIVOT * spring else np.inf
            own[0, 4 * a] = 1 / np.sqrt(pivot) if free[3 * j + a] else 0.0
        x, _, _, xy, y, _, xz, yz, z = load(own, 0)
        inverse = x, 0.0, 0.0, -y * xy * x, y, 0.0, z * (yz * y * xy - xz) * x, -z * yz * y, z
        store(matrix, top, inverse)
        for p in range(top + 1, starts[j + 1]):
            store(matrix, p, plus_product(ZERO, load(matrix, p), transposed(inverse)))
        done[j] += 1
        if done[j] < starts[j + 1]:
            following[j], first[rows[done[j]]] = first[rows[done[j]]], j
    return lost


@kernel
def forward(pattern: Pattern, lower: Floats, x: Floats) -> None:
    """x ← L⁻¹ x, for a matrix with a row for each of the pattern's slots."""
    starts, rows = pattern.starts, pattern.rows
    for j in range(len(starts) - 1):
        add_applied(x, j, load(lower, starts[j]), j, 0.0)
        for p in range(starts[j] + 1, starts[j + 1]):
            add_applied(x, rows[p], negated(load(lower, p)), j, 1.0)


@kernel
def backward(pattern: Pattern, lower: Floats, x: Floats) -> None:
    """x ← L⁻ᵀ x."""
    starts, rows = pattern.starts, pattern.rows
    for j in range(len(starts) - 2, -1, -1):
        for p in range(starts[j] + 1, starts[j + 1]):
            add_applied(x, j, negated(transposed(load(lower, p))), rows[p], 1.0)
        add_applied(x, j, transposed(load(lower, starts[j])), j, 0.0)
