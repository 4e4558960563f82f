"""The factorisation again, in twice the digits, where the normal equations have lost theirs.

Axes that a sensor does not measure are posted with weights 10¹⁴ below the others. In JᵀJ they keep two digits
or none. Here each number is the sum of two floats, a head and a tail, until the factor is rounded at the end.
"""

from dataclasses import replace

import numpy as np

from driftmap.audit.solving.kernels import Rows
from driftmap.audit.solving.normal import Triangle
from driftmap.audit.solving.problem import Factors, Problem
from driftmap.audit.tables import Kind
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

_LEAST_SHARE = 1e-11  # A pivot with less has under five digits, and variances are compared to three.
_UNUSED = 1e-8  # Of the greatest weight in one measurement.
_SPLITTER = 2.0**27 + 1

_Pair = tuple[float, float]


def refined(triangle: Triangle, problem: Problem, state: Floats) -> Triangle:
    """`triangle` is that of JᵀJ at the `state`. It is returned if it is exact enough, or singular even so."""
    if triangle.least_share >= _LEAST_SHARE or not any(map(_has_unused_axes, problem.factors)):
        return triangle
    starts, count = triangle.starts, len(triangle.pivots)
    rows = triangle.rows[np.lexsort((triangle.rows, np.repeat(np.arange(count), np.diff(starts))))]
    entries = np.zeros((len(rows) + count, 2))  # Those below the diagonal, and then those on it.
    for _, chunk in (each for factors in problem.factors for each in factors.chunks()):
        chunk = chunk.where(chunk.a != chunk.b)
        _, for_a, for_b = chunk.linearised(problem.group, state)
        columns = np.c_[triangle.columns[chunk.a], triangle.columns[chunk.b][:, : for_b.shape[2]]]
        _add_rows(
            starts, rows, entries, np.ascontiguousarray(columns), np.concatenate([for_a, for_b], axis=2)
        )
    if not _eliminate(starts, rows, entries):
        return triangle
    values, pivots = np.split(entries[:, 0].copy(), [len(rows)])
    return replace(triangle, rows=rows, values=values, pivots=pivots)


def _has_unused_axes(factors: Factors) -> bool:
    """A prior's leave a whole frame free, whose exact variance would drown those within it."""
    weights = np.square(factors.root).sum(axis=1)
    return factors.kind not in (Kind.PRIOR, Kind.SURVEY, Kind.ROTATION) and bool(
        (weights.min(axis=1) < _UNUSED * weights.max(axis=1)).any()
    )


@compiled
def _sum(a: float, b: float) -> _Pair:
    """Exactly."""
    head = a + b
    of_b = head - a
    return head, (a - (head - of_b)) + (b - of_b)


@compiled
def _product(a: float, a_tail: float, b: float, b_tail: float) -> _Pair:
    """Halves of 26 bits multiply with no rounding."""
    a_high, b_high = a * _SPLITTER - (a * _SPLITTER - a), b * _SPLITTER - (b * _SPLITTER - b)
    a_low, b_low, head = a - a_high, b - b_high, a * b
    error = ((a_high * b_high - head) + a_high * b_low + a_low * b_high) + a_low * b_low
    return head, error + a * b_tail + a_tail * b


@compiled
def _add(entries: Floats, at: int, term: _Pair) -> None:
    head, error = _sum(entries[at, 0], term[0])
    entries[at, 0], entries[at, 1] = _sum(head, error + entries[at, 1] + term[1])


@compiled
def _place(starts: Ints, rows: Rows, column: int, row: int) -> int:
    if row == column:
        return len(rows) + row
    return int(starts[column] + np.searchsorted(rows[starts[column] : starts[column + 1]], row))


@compiled
def _add_rows(starts: Ints, rows: Rows, entries: Floats, columns: Ints, jacobians: Floats) -> None:
    for n in range(len(columns)):
        for i, column in enumerate(columns[n]):
            for j, row in enumerate(columns[n]):
                if 0 <= column <= row:
                    at = _place(starts, rows, column, row)
                    for slopes in jacobians[n]:
                        _add(entries, at, _product(slopes[i], 0.0, slopes[j], 0.0))


@compiled
def _eliminate(starts: Ints, rows: Rows, entries: Floats) -> bool:
    """Right-looking LDLᵀ in place. False at a pivot that is not positive."""
    for column in range(len(starts) - 1):
        pivot, pivot_tail = entries[len(rows) + column]
        if not pivot > 0:
            return False
        for at in range(starts[column], starts[column + 1]):
            head = entries[at, 0] / pivot
            back = _product(head, 0.0, pivot, pivot_tail)
            head, tail = _sum(head, ((entries[at, 0] - back[0]) - back[1] + entries[at, 1]) / pivot)
            for below in range(at, starts[column + 1]):
                term = _product(-head, -tail, entries[below, 0], entries[below, 1])
                _add(entries, _place(starts, rows, rows[at], rows[below]), term)
            entries[at, 0], entries[at, 1] = head, tail
    return True
