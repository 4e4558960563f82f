"""How far measurements are from what a solution predicts for them."""

from collections.abc import Iterator

import numpy as np
from scipy.special import chdtri

from driftmap.audit.solving.problem import UNKNOWN, Factors, factors_of
from driftmap.audit.solving.solution import Optimum, Solution
from driftmap.audit.tables import Kind, Table
from driftmap.model.arrays import Bools, Floats

# How often an honest measurement is further out than one that fits, and than one that is contradicted. The
# second is far beyond any sensible gate, so that a choice near an engine's own gate is never held against it.
FITS, CONTRADICTED = 1e-2, 1e-12


def gate(table: Table, false_alarm: float) -> float:
    """The χ² that one honest row of the table exceeds with that chance."""
    return float(chdtri(table.root.shape[1], false_alarm))


def testable(kind: Kind, table: Table, optimum: Optimum) -> tuple[Factors, Bools]:
    """The rows whose ends the solution has, and holds rigidly together: as factors, and which they are."""
    factors = factors_of(kind, table, optimum.variables, optimum.centre)
    known = (factors.a != UNKNOWN) & (factors.b != UNKNOWN)
    known[known] = optimum.ties.tied(factors.b[known], factors.a[known])
    return factors.where(known), known


def residuals(kind: Kind, table: Table, optimum: Optimum) -> Floats:
    """Each row's χ² at the solution; NaN where that can't tell."""
    factors, known = testable(kind, table, optimum)
    squares = np.full(len(table), np.nan)
    if len(factors):
        squares[known] = np.square(factors.linearised(optimum.group, optimum.state)[0]).sum(axis=1)
    return squares


def innovations(kind: Kind, table: Table, solution: Solution) -> Floats:
    """The same for rows that the solution doesn't use, allowing for its own uncertainty, at a solve each."""
    squares = np.full(len(table), np.nan)
    for row, residual, predicted in predictions(kind, table, solution):
        squares[row] = residual @ np.linalg.solve(np.eye(len(residual)) + predicted, residual)
    return squares


def predictions(kind: Kind, table: Table, solution: Solution) -> Iterator[tuple[int, Floats, Floats]]:
    """Each row that can be tested, its whitened residual, and the solution's covariance of that."""
    factors, known = testable(kind, table, solution)
    for n, row in enumerate(np.flatnonzero(known).tolist()):
        one = factors.where(slice(n, n + 1))
        residual, for_a, for_b = (x[0] for x in one.linearised(solution.group, solution.state))
        a, b = int(one.a[0]), int(one.b[0])
        functions = [((a, ja), (b, jb)) for ja, jb in zip(for_a, for_b, strict=True)]
        yield row, residual, solution.bound_of(functions)
