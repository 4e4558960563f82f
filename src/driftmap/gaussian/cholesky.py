"""The information matrix of the whole belief, H = Jᵀ Λ J = L Lᵀ, in sparse 3 × 3 blocks.

A variable's coordinate is a *slot*, node · dof + coordinate, and slots go in *triples*: a landmark or a pose
in the plane is one, and a pose in space two. A diagonal block of L is kept inverted, with zeros for any
slot that is held still.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.gaussian.blocks import (
    ZERO,
    add_applied,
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
