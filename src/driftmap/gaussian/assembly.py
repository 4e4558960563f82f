"""H = Jᵀ Λ J, straight into the storage of its Cholesky factor.

Λ comes as one triangle U, so H = M + Mᵀ with M = Jᵀ U J and U's diagonal halved. Where each row's products go
is worked out once, and an assembly then reads J and U in order.
"""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.blocks import ZERO, entry_at, load, plus, plus_outer, store, transposed
from driftmap.gaussian.cholesky import Pattern, Sparse
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ordering import minimum_degree
from driftmap.model.arrays import Bools, Floats, Ints, Places


class Plan(NamedTuple):
    """Columns are numbered as in a pattern. The one after the last stands for whatever is held still."""

    reach: Places  # (rows of J, width): the column of each of J's entries.
    starts: Places  # By row, into the next two.
    linked: Places  # The columns in which that row of U J has entries.
    targets: Places  # (linked, width): the block that its product with each of J's entries goes to.


def analyse(triples: Ints, used: Bools, upper: Sparse, free: Bools) -> tuple[Pattern, Plan]:
    """For a J whose rows have entries in those triples, and `free` slots. Only the `used` rows count."""
    unknown, reach = _numbered(triples, used, upper, free)
    plan, pairs = _planned(reach, upper, len(unknown))
    place, starts, rows = minimum_degree(len(unknown), pairs)
    _renumber(plan, pairs, np.append(place, len(place)), starts, rows)
    column, ordered = np.full(len(free) // 3, -1), np.empty_like(unknown)
    column[unknown], ordered[place] = place, unknown
    slots = (3 * ordered[:, None] + np.arange(3)).ravel()
    return Pattern(column, slots, free[slots], starts, rows), plan


@kernel
def _numbered(triples: Ints, used: Bools, upper: Sparse, free: Bools) -> tuple[Ints, Places]:
    """The triples that may move, and that some row with information has."""
    informed, is_unknown = upper.starts[1:] > upper.starts[:-1], np.zeros(len(free) // 3, np.bool_)
    for row in upper.columns:
        informed[row] = True
    informed &= used
    for row in range(len(triples)):
        for k in range(triples.shape[1]):
            is_unknown[triples[row, k]] |= informed[row]
    unknown = np.flatnonzero(is_unknown & (free[0::3] | free[1::3] | free[2::3]))
    column, reach = np.full(len(is_unknown), len(unknown), np.uint32), np.empty(triples.shape, np.uint32)
    for j, triple in enumerate(unknown):
        column[triple] = j
    for row in range(len(triples)):
        for k in range(triples.shape[1]):
            reach[row, k] = column[triples[row, k]] if informed[row] else len(unknown)
    return unknown, reach


@kernel
def _planned(reach: Places, upper: Sparse, size: int) -> tuple[Plan, Places]:
    """Its targets are positions among the pairs of columns in which M has blocks, which it also returns."""
    (height, width), count = reach.shape, 0
    starts, linked = np.zeros(height + 1, np.uint32), np.empty(width * len(upper.columns) + 1, np.uint32)
    seen, last, earlier = np.full(size + 1, -1), np.full(size + 1, -1), np.empty(reach.size, np.int32)
    for row in range(height):
        seen[size], moves = row, False
        for k in range(width):  # Each column's entries are in a list.
            earlier[row * width + k], last[reach[row, k]] = last[reach[row, k]], row * width + k
            moves |= reach[row, k] < size
        for p in range(upper.starts[row], upper.starts[row + moves]):
            for k in range(width):
                linked[count] = j = reach[upper.columns[p], k]
                count, seen[j] = count + (seen[j] != row), row
        starts[row + 1] = count
    targets, pairs = np.zeros((count, width), np.uint32), np.empty((width * count + 1, 2), np.uint32)
    plan, pair, count = Plan(reach, starts, linked[:count].copy(), targets), np.full(size, -1), 0
    for i in range(size):
        entry, first = last[i], count
        while entry >= 0:
            own, side = divmod(np.uint32(entry), np.uint32(width))
            for n in range(starts[own], starts[own + 1]):
                j = pairs[count, 1] = linked[n]
                pairs[count, 0], is_new = i, pair[j] < first
                targets[n, side] = pair[j] = count if is_new else pair[j]
                count += is_new
            entry = earlier[entry]
    return plan, pairs[:count].copy()


@kernel
def _renumber(plan: Plan, pairs: Places, place: Ints, starts: Ints, rows: Ints) -> None:
    position = np.zeros(len(pairs) + 1, np.int64)
    for n in range(len(pairs)):
        i, j = place[pairs[n, 0]], place[pairs[n, 1]]
        position[n] = entry_at(starts, rows, max(i, j), min(i, j))
    for old, new in (
        (plan.reach.reshape(-1), place),
        (plan.linked, place),
        (plan.targets.reshape(-1), position),
    ):
        for n in range(len(old)):
            old[n] = new[old[n]]


@kernel
def assemble(pattern: Pattern, plan: Plan, jacobian: Floats, upper: Sparse, out: Floats) -> None:
    """Writes H's lower triangle. The Jacobian has three numbers for each entry of `plan.reach`."""
    (reach, starts, linked, targets), size = plan, len(pattern.starts) - 1
    pulled = np.zeros((size + 1, 3))  # One row of U J.
    for p in range(len(out)):
        store(out, p, ZERO)
    for row in range(len(reach)):
        if starts[row] == starts[row + 1]:
            continue
        for p in range(upper.starts[row], upper.starts[row + 1]):
            other = np.uint32(upper.columns[p])
            weight = upper.entries[p] * (0.5 if other == row else 1.0)
            for k in range(reach.shape[1]):
                for axis in range(3):
                    pulled[reach[other, k], axis] += weight * jacobian[other, k, axis]
        for k in range(reach.shape[1]):
            i, own = reach[row, k], (jacobian[row, k, 0], jacobian[row, k, 1], jacobian[row, k, 2])
            for n in range(starts[row], starts[row + (i < size)]):
                j, target = linked[n], targets[n, k]
                others = pulled[j, 0], pulled[j, 1], pulled[j, 2]
                left, right = (own, others) if i >= j else (others, own)
                store(out, target, plus_outer(load(out, target), left, right))
        for n in range(starts[row], starts[row + 1]):
            pulled[linked[n], 0] = pulled[linked[n], 1] = pulled[linked[n], 2] = 0.0
    for p in pattern.starts[:-1]:
        store(out, p, plus(load(out, p), transposed(load(out, p))))
