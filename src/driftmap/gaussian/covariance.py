"""Parts of the covariance Σ = H⁻¹, from H's Cholesky factor. A slot that is held still has no variance.

The selected inverse, which is Σ wherever L has blocks, follows Takahashi, Fagan and Chen's recursion (1973).
"""

from functools import cached_property

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian import cholesky
from driftmap.gaussian.blocks import (
    IDENTITY,
    ZERO,
    add_applied,
    applied,
    entry_at,
    load,
    negated,
    plus_product,
    store,
    transposed,
)
from driftmap.gaussian.cholesky import Pattern, Sparse
from driftmap.gaussian.kernel import inlined, kernel, stage
from driftmap.model.arrays import Bools, Floats, Ints

MANY_GROUPS = 200  # From here, one selected inversion is quicker than a solve for each.
ABREAST = 16  # Vectors that are solved for at a time.


class Covariance:
    def __init__(self, pattern: Pattern, lower: Floats, vague: Ints) -> None:
        """The `vague` triples are barely held, so their variances may be 10¹⁰ times their neighbours'."""
        self.pattern, self._lower, self._vague = pattern, lower, vague

    @cached_property
    def _selected(self) -> Floats:
        """Beside a vague triple the recursion would cancel every digit, so those columns are solved for."""
        starts, rows = self.pattern.starts, self.pattern.rows
        out, is_known = np.zeros_like(self._lower), np.zeros(len(starts) - 1, dtype=bool)
        if len(self._vague):
            beside = np.flatnonzero(np.isin(rows, self.pattern.column[self._vague]))
            is_known[starts.searchsorted(beside, side="right") - 1] = True
        for j in np.flatnonzero(is_known).tolist():
            x, own = np.eye(3 * len(is_known), 3, -3 * j), slice(*starts[j : j + 2])
            cholesky.forward(self.pattern, self._lower, x)
            cholesky.backward(self.pattern, self._lower, x)
            out[own] = x.reshape(-1, 9)[rows[own]]
        return _selected_inverse(self.pattern, self._lower, is_known, out)

    def times(self, vectors: Floats) -> Floats:
        """Σ times a vector or a matrix, by slot."""
        if vectors[0].size == 1:
            return _times(self.pattern, self._lower, np.ascontiguousarray(vectors).ravel()).reshape(
                vectors.shape
            )
        x = vectors[self.pattern.slots].reshape(len(self.pattern.slots), vectors[0].size)
        cholesky.forward(self.pattern, self._lower, x)
        return self.coloured(x).reshape(vectors.shape)

    def halved(self, triples: Ints, jacobian: Floats, forces: Floats) -> Floats:
        """L⁻¹ Jᵀ f for each column of forces, as a row. One that acts on few nodes costs next to nothing.

        The product of two is fᵀ J Σ Jᵀ g, and `coloured` makes one into Σ Jᵀ f.
        """
        return _halved(self.pattern, self._lower, triples, jacobian, np.ascontiguousarray(forces))

    def coloured(self, normal: Floats) -> Floats:
        """Turns standard normal numbers, a row for each of the pattern's slots, into samples by slot."""
        cholesky.backward(self.pattern, self._lower, normal)
        out = np.zeros((3 * len(self.pattern.column), normal.shape[1]))
        out[self.pattern.slots] = normal
        return out

    def blocks(self, these: Ints, those: Ints) -> tuple[Floats, Bools]:
        """Σ's block between each two triples, and for which of them the selected inverse has it."""
        return _blocks(self.pattern, self._selected, np.ascontiguousarray(these), np.ascontiguousarray(those))

    def projected(self, groups: Ints, matrix: csr_array) -> Floats:
        """B Σ Bᵀ for each group of B's rows, by the groups' starts, padded with zeros to one size."""
        return self._projected(groups, _rows_of(matrix))

    def among(self, slots: Ints) -> Floats:
        """Σ over each row of slots."""
        picks = Sparse(np.arange(slots.size + 1), slots.ravel().astype(np.int32), np.ones(slots.size))
        return self._projected(np.arange(len(slots) + 1) * slots.shape[1], picks)

    def _projected(self, groups: Ints, matrix: Sparse) -> Floats:
        """A front may take in a vague triple, whose blocks would again cancel."""
        is_selected = (len(groups) > MANY_GROUPS or "_selected" in vars(self)) and not len(self._vague)
        selected = self._selected if is_selected else self._lower[:0]
        return _projected(self.pattern, self._lower, selected, groups, matrix)

    def between(self, left: csr_array, right: csr_array) -> Floats:
        """A Σ Bᵀ."""
        if left.shape[0] < right.shape[0]:
            return self.between(right, left).T
        out, own, other = np.zeros((left.shape[0], right.shape[0])), _rows_of(left), _rows_of(right)
        _between(self.pattern, self._lower, own, other, out)
        return out


def _rows_of(matrix: csr_array) -> Sparse:
    return Sparse(matrix.indptr.astype(np.int64), matrix.indices.astype(np.int32), matrix.data)


@kernel
def _times(pattern: Pattern, lower: Floats, vector: Floats) -> Floats:
    """For one vector, whose triples stay in registers."""
    starts, rows, x, out = pattern.starts, pattern.rows, vector[pattern.slots], np.zeros(len(vector))
    _forward_one(pattern, lower, x)
    for j in range(len(starts) - 2, -1, -1):
        u, v, w = x[3 * j], x[3 * j + 1], x[3 * j + 2]
        for p in range(starts[j] + 1, starts[j + 1]):
            i = 3 * rows[p]
            a, b, c = applied(transposed(load(lower, p)), (x[i], x[i + 1], x[i + 2]))
            u, v, w = u - a, v - b, w - c
        x[3 * j], x[3 * j + 1], x[3 * j + 2] = applied(transposed(load(lower, starts[j])), (u, v, w))
    for n, slot in enumerate(pattern.slots):
        out[slot] = x[n]
    return out


@kernel
def _halved(pattern: Pattern, lower: Floats, triples: Ints, jacobian: Floats, forces: Floats) -> Floats:
    out = np.zeros((forces.shape[1], len(pattern.slots)))
    for row in range(len(forces)):
        for n in range(len(out)):
            for k in range(triples.shape[1] if forces[row, n] else 0):
                j = pattern.column[triples[row, k]]
                for axis in range(3 if j >= 0 else 0):
                    out[n, 3 * j + axis] += jacobian[row, k, axis] * forces[row, n]
    for n in range(len(out)):
        _forward_one(pattern, lower, out[n])
    return out


@inlined
def _forward_one(pattern: Pattern, lower: Floats, x: Floats) -> None:
    starts, rows = pattern.starts, pattern.rows
    for j in range(len(starts) - 1):
        if x[3 * j] or x[3 * j + 1] or x[3 * j + 2]:
            own = applied(load(lower, starts[j]), (x[3 * j], x[3 * j + 1], x[3 * j + 2]))
            x[3 * j], x[3 * j + 1], x[3 * j + 2] = own
            for p in range(starts[j] + 1, starts[j + 1]):
                (a, b, c), i = applied(load(lower, p), own), 3 * rows[p]
                x[i], x[i + 1], x[i + 2] = x[i] - a, x[i + 1] - b, x[i + 2] - c


@kernel
def _selected_inverse(pattern: Pattern, lower: Floats, is_known: Bools, out: Floats) -> Floats:
    """With U = L's column j over its diagonal block: Σ_ij = −Σ_k Σ_ik U_k, from the last column back."""
    starts, rows = pattern.starts, pattern.rows
    gain = np.empty((len(starts), 9))  # −U.
    for j in range(len(starts) - 2, -1, -1):
        if is_known[j]:
            continue
        top, end = starts[j], starts[j + 1]
        inverse = load(lower, top)
        for p in range(top + 1, end):
            store(gain, p - top, plus_product(ZERO, load(lower, p), negated(inverse)))
        own = plus_product(ZERO, transposed(inverse), inverse)
        for p in range(top + 1, end):
            q, mine = starts[rows[p]], load(gain, p - top)
            total = plus_product(load(out, p), load(out, q), mine)
            for below in range(p + 1, end):
                while rows[q] < rows[below]:
                    q += 1
                known = load(out, q)
                store(out, below, plus_product(load(out, below), known, mine))
                total = plus_product(total, transposed(known), load(gain, below - top))
            store(out, p, total)
            own = plus_product(own, transposed(mine), total)
        store(out, top, (own[0], own[3], own[6], own[3], own[4], own[7], own[6], own[7], own[8]))
    return out


@kernel
def _blocks(pattern: Pattern, selected: Floats, these: Ints, those: Ints) -> tuple[Floats, Bools]:
    out, held = np.zeros((len(these), 9)), np.ones(len(these), np.bool_)
    starts, rows, column = pattern.starts, pattern.rows, pattern.column
    for n in range(len(these)):
        i, j = column[these[n]], column[those[n]]
        if min(i, j) >= 0:
            p = starts[i] if i == j else entry_at(starts, rows, max(i, j), min(i, j))
            held[n] = p >= 0
            if p >= 0:
                store(out, n, load(selected, p) if i >= j else transposed(load(selected, p)))
    return out.reshape(-1, 3, 3), held


@kernel
def _projected(pattern: Pattern, lower: Floats, selected: Floats, groups: Ints, matrix: Sparse) -> Floats:
    """Each is YᵀY with Y = L⁻¹ Bᵀ, which is zero off the elimination tree's paths up from B's columns.

    What is left of Bᵀ part of the way up is its *front*. Once the selected inverse has all of Σ over that,
    which for neighbours is within a few columns, it gives the rest. It may be empty.
    """
    starts, rows, column, most = pattern.starts, pattern.rows, pattern.column, 0
    for group in range(len(groups) - 1):
        most = max(most, groups[group + 1] - groups[group])
    out, place = np.zeros((len(groups) - 1, most, most)), np.full(len(starts), -1)
    front = np.empty(len(starts), np.int64)
    x: Floats = np.empty((0, most))  # Three rows for each of its columns.
    for group in range(len(out)):
        first, height, count = groups[group], groups[group + 1] - groups[group], 0
        x = _with_room(x, min(matrix.starts[first + height] - matrix.starts[first], len(starts)))
        for row in range(height):
            for n in range(matrix.starts[first + row], matrix.starts[first + row + 1]):
                j = column[matrix.columns[n] // 3]
                if j >= 0:
                    count = _enter(j, place, front, x, count)
                    x[3 * place[j] + matrix.columns[n] % 3, row] += matrix.entries[n]
        while count:
            j, within = front[:count].min(), 0
            for p in range(starts[j], starts[j + 1]):
                within += place[rows[p]] >= 0
            x = _with_room(x, count + starts[j + 1] - starts[j] + 1)
            if within == count and len(selected):
                _add_selected(pattern, selected, front[:count], x, height, out[group])
                break
            add_applied(x, place[j], load(lower, starts[j]), place[j], 0.0)
            _add_products(x, place[j], place[j], height, out[group])
            for p in range(starts[j] + 1, starts[j + 1]):
                count = _enter(rows[p], place, front, x, count)
                add_applied(x, place[rows[p]], negated(load(lower, p)), place[j], 1.0)
            count -= 1
            add_applied(x, place[j], IDENTITY, count, 0.0)
            front[place[j]], place[front[count]] = front[count], place[j]
            place[j] = -1
        for a in range(count):
            place[front[a]] = -1
        for a in range(height):
            for b in range(a):
                out[group, b, a] = out[group, a, b]
    return out


@stage
def _with_room(x: Floats, columns: int) -> Floats:
    return x if len(x) >= 3 * columns else np.concatenate((x, np.empty((6 * columns, x.shape[1]))))


@inlined
def _enter(j: int, place: Ints, front: Ints, x: Floats, count: int) -> int:
    """Puts that column in the front, if it isn't there. Returns how many then are."""
    if place[j] >= 0:
        return count
    place[j], front[count] = count, j
    _clear(x, count)
    return count + 1


@inlined
def _clear(x: Floats, at: int) -> None:
    for i in range(3 * at, 3 * at + 3):
        for n in range(x.shape[1]):
            x[i, n] = 0.0


@inlined
def _add_selected(
    pattern: Pattern, selected: Floats, front: Ints, x: Floats, height: int, out: Floats
) -> None:
    """xᵀ Σ x. The rows of x after the front's are its room."""
    for a in range(len(front)):
        _clear(x, len(front))
        for b in range(len(front)):
            i, j = front[a], front[b]
            block = load(selected, entry_at(pattern.starts, pattern.rows, max(i, j), min(i, j)))
            add_applied(x, len(front), block if i >= j else transposed(block), b, 1.0)
        _add_products(x, a, len(front), height, out)


@inlined
def _add_products(x: Floats, one: int, other: int, height: int, out: Floats) -> None:
    """To the lower triangle, with x's rows in threes: x[one]ᵀ x[other]."""
    i, j = 3 * one, 3 * other
    for a in range(height):
        u, v, w = x[i, a], x[i + 1, a], x[i + 2, a]
        for b in range(a + 1):
            out[a, b] += u * x[j, b] + v * x[j + 1, b] + w * x[j + 2, b]


@kernel
def _between(pattern: Pattern, lower: Floats, left: Sparse, right: Sparse, out: Floats) -> None:
    """Σ Bᵀ is solved for only on the paths up from the columns of B and A."""
    starts, rows, column = pattern.starts, pattern.rows, pattern.column
    place, listed = np.full(len(starts), -1), np.empty(len(starts), np.int64)
    pushed = _climb(pattern, right, 0, out.shape[1], place, listed, 0)
    count = _climb(pattern, left, 0, out.shape[0], place, listed, pushed)
    for first in range(0, out.shape[1], ABREAST):
        x = np.zeros((3 * count, min(ABREAST, out.shape[1] - first)))
        _forward(pattern, lower, right, first, place, listed[:pushed], x)
        for a, j in enumerate(listed[:count]):
            for p in range(starts[j] + 1, starts[j + 1]):
                add_applied(x, a, negated(transposed(load(lower, p))), place[rows[p]], 1.0)
            add_applied(x, a, transposed(load(lower, starts[j])), a, 0.0)
        for row in range(len(out)):
            for n in range(left.starts[row], left.starts[row + 1]):
                j, lane = column[left.columns[n] // 3], left.columns[n] % 3
                for k in range(x.shape[1] if j >= 0 else 0):
                    out[row, first + k] += left.entries[n] * x[3 * place[j] + lane, k]


@inlined
def _climb(
    pattern: Pattern, matrix: Sparse, first: int, end: int, place: Ints, listed: Ints, count: int
) -> int:
    """Lists the columns on the paths up from those rows, parents first. Returns how many are then listed."""
    starts, rows = pattern.starts, pattern.rows
    for n in range(matrix.starts[first], matrix.starts[end]):
        j, known = pattern.column[matrix.columns[n] // 3], count
        while j >= 0 and place[j] < 0:
            listed[count], count = j, count + 1
            j = rows[starts[j] + 1] if starts[j + 1] > starts[j] + 1 else -1
        for a in range((count - known) // 2):
            listed[known + a], listed[count - 1 - a] = listed[count - 1 - a], listed[known + a]
        for a in range(known, count):
            place[listed[a]] = a
    return count


@inlined
def _forward(
    pattern: Pattern, lower: Floats, matrix: Sparse, first: int, place: Ints, listed: Ints, y: Floats
) -> None:
    """Y ← L⁻¹ Bᵀ, for as many rows from the first as the zeroed Y has columns."""
    starts, rows = pattern.starts, pattern.rows
    for row in range(y.shape[1]):
        for n in range(matrix.starts[first + row], matrix.starts[first + row + 1]):
            j = pattern.column[matrix.columns[n] // 3]
            if j >= 0:
                y[3 * place[j] + matrix.columns[n] % 3, row] += matrix.entries[n]
    for a in range(len(listed) - 1, -1, -1):
        j = listed[a]
        add_applied(y, a, load(lower, starts[j]), a, 0.0)
        for p in range(starts[j] + 1, starts[j + 1]):
            add_applied(y, place[rows[p]], negated(load(lower, p)), a, 1.0)
