"""Sparse linear least squares, for starting values."""

import numpy as np

from driftmap.gaussian import cholesky
from driftmap.gaussian.assembly import analyse, assemble
from driftmap.gaussian.blocks import entry_at
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ordering import minimum_degree
from driftmap.model.arrays import Bools, Floats, Ints


def least_squares(
    triples: Ints, slopes: Floats, weights: Floats, errors: Floats, free: Bools | Ints, damping: float = 0.0
) -> Floats:
    """The x of least Σ weight · |slopes · x[triples] − error|², for each column of the errors.

    `slopes` is (rows, triples in a row, lanes), with up to three lanes. The result is (triples, lanes,
    columns), and zero for the triples that aren't `free`. That may also be how many of its lanes each has.
    """
    lanes, jacobian = slopes.shape[2], np.zeros((*triples.shape, 3))
    jacobian[..., :lanes], rows = slopes, np.arange(len(weights) + 1)
    diagonal = cholesky.Sparse(rows, rows[:-1].astype(np.int32), np.ascontiguousarray(weights))
    triples, slots = (
        np.ascontiguousarray(triples),
        (np.arange(3) < (free * lanes if free.dtype == bool else free)[:, None]).ravel(),
    )
    pattern, plan = analyse(triples, np.ones(len(weights), dtype=bool), diagonal, slots)
    lower = np.empty((len(pattern.rows), 9))
    assemble(pattern, plan, jacobian, diagonal, lower)
    cholesky.factorise(pattern, lower, damping)
    x = _pulls(
        pattern.column[triples], jacobian, np.ascontiguousarray(weights[:, None] * errors), len(pattern.slots)
    )
    cholesky.forward(pattern, lower, x)
    cholesky.backward(pattern, lower, x)
    out = np.zeros((len(free), 3, errors.shape[1]))
    out[pattern.slots[::3] // 3] = x.reshape(-1, *out.shape[1:])
    return out[:, :lanes]


def from_differences(a: Ints, b: Ints, gaps: Floats, free: Bools) -> Floats:
    """The same for x[b] − x[a] = gaps. Its matrix is a graph's Laplacian, which needs no blocks."""
    number, both = np.cumsum(free) - 1, np.flatnonzero(free[a] & free[b])
    pairs = np.column_stack([number[a[both]], number[b[both]]]).astype(np.uint32)
    place, starts, rows = minimum_degree(int(free.sum()), pairs)
    column = np.append(place, -1)[np.where(free, number, -1)]
    return _laplacian_solved(starts, rows, column[a], column[b], np.ascontiguousarray(gaps)).take(column, 0)


@kernel
def _laplacian_solved(starts: Ints, rows: Ints, a: Ints, b: Ints, gaps: Floats) -> Floats:
    """By elimination, with each entry's sign dropped. The last row of x is for what is held, and is zero."""
    ties, x, axes = np.zeros(len(rows)), np.zeros((len(starts), gaps.shape[1])), range(gaps.shape[1])
    for n in range(len(a)):
        low, high = min(a[n], b[n]), max(a[n], b[n])
        if low < high:
            ties[starts[high]] += 1.0
        if 0 <= low < high:
            ties[starts[low]] += 1.0
            ties[entry_at(starts, rows, high, low)] += 1.0
        for axis in axes:
            x[a[n], axis] -= gaps[n, axis]
            x[b[n], axis] += gaps[n, axis]
    for j in range(len(starts) - 1):
        for p in range(starts[j] + 1, starts[j + 1]):
            share, q = ties[p] / ties[starts[j]], starts[rows[p]]
            ties[q] -= share * ties[p]
            for below in range(p + 1, starts[j + 1]):
                while rows[q] < rows[below]:
                    q += 1
                ties[q] += share * ties[below]
            for axis in axes:
                x[rows[p], axis] += share * x[j, axis]
    x[-1] = 0.0
    for j in range(len(starts) - 2, -1, -1):
        for axis in axes:
            for p in range(starts[j] + 1, starts[j + 1]):
                x[j, axis] += ties[p] * x[rows[p], axis]
            x[j, axis] /= ties[starts[j]]
    return x


@kernel
def _pulls(columns: Ints, jacobian: Floats, forces: Floats, slots: int) -> Floats:
    x = np.zeros((slots, forces.shape[1]))
    for row in range(len(columns)):
        for k in range(columns.shape[1]):
            for lane in range(3 if columns[row, k] >= 0 else 0):
                for n in range(forces.shape[1]):
                    x[3 * columns[row, k] + lane, n] += jacobian[row, k, lane] * forces[row, n]
    return x
