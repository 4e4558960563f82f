"""The normal equations of a problem, and their factorisation."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
import qdldl
from scipy import sparse

from driftmap.audit.solving import kernels
from driftmap.audit.solving.problem import Problem
from driftmap.model.arrays import Bools, Floats, Ints

# Tried in turn, as a share of the diagonal, when rounding has cost a matrix its definiteness.
_NUDGES = (0.0, 1e-15, 1e-14, 1e-13, 1e-12, 1e-10, 1e-8)


class UnsolvableError(ArithmeticError):
    """The audit can't solve this evidence in double precision."""


def columns_of(free: Bools, order: Ints | None = None) -> Ints:
    """Numbers the free coordinates, taking the variables in that order; the others get −1."""
    rank = slice(None) if order is None else order
    columns = np.empty(free.shape, dtype=np.int64)
    columns[rank] = np.cumsum(free[rank]).reshape(free.shape) - 1
    return np.where(free, columns, -1)


def packed(columns: Ints, by_variable: Floats) -> Floats:
    free = columns >= 0
    vector = np.zeros(np.count_nonzero(free))
    vector[columns[free]] = by_variable[free]
    return vector


def unpacked(columns: Ints, vector: Floats) -> Floats:
    return np.append(vector, 0.0)[columns]


@dataclass(frozen=True)
class Linearised:
    cost: float
    gradient: Floats  # By variable.
    upper: sparse.csc_matrix  # The upper triangle of JᵀJ, by column number.


class Normal:
    """Assembles JᵀJ on one fixed pattern, which keeps its zeros so that an ordering can be used again."""

    def __init__(self, problem: Problem, columns: Ints) -> None:
        self.columns = columns
        count, dof = columns.shape
        keys = [np.minimum(f.a, f.b) * count + np.maximum(f.a, f.b) for f in problem.factors]
        pairs, which = np.unique(np.concatenate([np.empty(0, dtype=np.int64), *keys]), return_inverse=True)
        self._pairs = np.split(which + count, np.cumsum([len(key) for key in keys])[:-1])
        low, high = np.r_[np.arange(count), pairs // count], np.r_[np.arange(count), pairs % count]
        self._shape = (len(low), dof, dof)
        down, across = np.broadcast_arrays(columns[low][:, :, None], columns[high][:, None, :])
        wanted = (down >= 0) & (across >= 0)
        wanted[:count] &= down[:count] <= across[:count]
        wanted[count:] &= (low != high)[count:, None, None]
        down, across, size = down[wanted], across[wanted], int(columns.max()) + 1
        place = (np.minimum(down, across), np.maximum(down, across))
        self._sources = sparse.csc_matrix((np.flatnonzero(wanted), place), shape=(size, size))

    def at(self, problem: Problem, state: Floats) -> Linearised:
        """`problem` may differ from the first one in anything but which variables its factors join."""
        blocks, gradient, cost = np.zeros(self._shape), np.zeros(self.columns.shape), 0.0
        for factors, pairs in zip(problem.factors, self._pairs, strict=False):
            for rows, chunk in factors.chunks():
                terms = [np.ascontiguousarray(term) for term in chunk.linearised(problem.group, state)]
                kernels.add_factors(blocks, gradient, chunk.a, chunk.b, pairs[rows], *terms)
                cost += float(np.vdot(terms[0], terms[0])) / 2
        sources = self._sources
        entries = (blocks.ravel()[sources.data], sources.indices, sources.indptr)
        return Linearised(cost, gradient, sparse.csc_matrix(entries, shape=sources.shape))


@dataclass(frozen=True)
class Triangle:
    """L · diag(pivots) · Lᵀ, as `kernels` stores it, and the column of each variable's coordinates."""

    starts: Ints
    rows: kernels.Rows
    values: Floats
    pivots: Floats
    columns: Ints
    least_share: float = 1.0  # Of a pivot in its diagonal entry. The rest cancelled, and its digits with it.

    def solve(self, by_variable: Floats) -> Floats:
        return unpacked(self.columns, self.coloured(self.whitened(packed(self.columns, by_variable))))

    def whitened(self, vector: Floats) -> Floats:
        """R⁻¹ · vector, where R = L · √pivots."""
        x = vector.copy()
        kernels.forward(self.starts, self.rows, self.values, x)
        x *= self._scales
        return x

    def coloured(self, vector: Floats) -> Floats:
        """R⁻ᵀ · vector."""
        x = vector * self._scales
        kernels.backward(self.starts, self.rows, self.values, x)
        return x

    @cached_property
    def _scales(self) -> Floats:
        return self.pivots**-0.5

    @cached_property
    def selected_inverse(self) -> tuple[Floats, Floats]:
        """The inverse's diagonal, and its entries where L has one."""
        diagonal, inverse = np.empty(len(self.pivots)), np.empty(len(self.values))
        kernels.selected_inverse(self.starts, self.rows, self.values, self.pivots, diagonal, inverse)
        return diagonal, inverse

    @cached_property
    def marginals(self) -> Floats:
        """Each variable's own block of the inverse."""
        return kernels.own_blocks(self.starts, self.rows, *self.selected_inverse, self.columns)


class Factoriser:
    """Factorises matrices that share a pattern, finding their ordering once."""

    def __init__(self, columns: Ints) -> None:
        self._columns = columns
        self._solver: qdldl.Solver | None = None

    def __call__(self, upper: sparse.csc_matrix) -> Triangle:
        if not upper.shape[0]:
            return Triangle(
                np.zeros(1, np.int64), np.empty(0, np.int32), np.empty(0), np.empty(0), self._columns
            )
        for nudge in _NUDGES:
            nudged = upper.copy() if nudge else upper
            if nudge:
                nudged.data[upper.indptr[1:] - 1] *= 1 + nudge  # The diagonal ends each sorted column.
            if triangle := self._attempt(nudged):
                return replace(triangle, least_share=0.0) if nudge else triangle
        raise UnsolvableError("its normal equations are singular")

    def _attempt(self, upper: sparse.csc_matrix) -> Triangle | None:
        try:
            if self._solver is None:
                self._solver = qdldl.Solver(upper, upper=True)
            else:
                self._solver.update(upper, upper=True)
        except RuntimeError:  # A zero pivot.
            return None
        lower, pivots, order = self._solver.factors()
        if not (pivots > 0).all():
            return None
        position = np.full(len(order) + 1, -1)
        position[order] = np.arange(len(order))
        starts, rows = lower.indptr.astype(np.int64), lower.indices.astype(np.int32, copy=False)
        share = float((pivots / upper.diagonal()[order]).min())
        return Triangle(starts, rows, lower.data, pivots, position[self._columns], share)
