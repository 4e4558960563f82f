"""Tests whether some ends belong to their landmark, with no solve in which they are apart from it.

Let the ends move by u from the landmark. With f the force that they exert on it, A their stiffness and B the
derivative of f by the belief's variables, setting them free would save half of fᵀ (A − B Σ Bᵀ)⁻¹ f. That is
Rao's score test, and is χ² with a degree of freedom for each axis.
"""

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian.cholesky import Sparse
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ragged import runs, spans
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import times
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.chi_squared import Tester


def chi2_of_tracks(tester: Tester, ends: Ints, track: Ints) -> Floats:
    """The ends have labels from 0 up, and those with one label move together."""
    residual, predicted, roots = _scores(tester, ends, track)
    return tester.chi2s(residual, predicted, np.linalg.norm(roots, axis=(1, 2)))[0]


def chi2_of_moves(tester: Tester, ends: Ints, moves: Floats) -> Floats:
    """What it would add to the χ² if each end alone were that far from its landmark. It may be negative."""
    residual, predicted, roots = _scores(tester, ends, np.arange(len(ends)))
    whitened = times(roots, moves)
    return np.einsum("ni,ni->n", whitened, 2 * residual + whitened - times(predicted, whitened))


def _scores(tester: Tester, ends: Ints, track: Ints) -> tuple[Floats, Floats, Floats]:
    """By label: f and B Σ Bᵀ, both whitened by A, and the root of A."""
    pulls, held, coupling = pulls_of(tester, ends, track)
    count, dim = pulls.shape
    stiffness, axes = np.linalg.eigh(held)
    least = 1e-9 * np.abs(stiffness).max(axis=1, keepdims=True) + 1e-30
    roots = np.sqrt(np.maximum(stiffness, least))[:, None]
    whiten = (axes / roots).mT
    predicted = whiten @ tester.solution.sigma.projected(dim * np.arange(count + 1), coupling) @ whiten.mT
    return times(whiten, pulls), predicted, (axes * roots).mT


def pulls_of(tester: Tester, ends: Ints, track: Ints) -> tuple[Floats, Floats, csr_array]:
    """By label: f, A, and the rows of B."""
    solution, problem, lineariser = tester.solution, tester.solution.problem, tester.solution.lineariser
    dim, count, label = problem.group.dim, int(track.max()) + 1, np.full(len(problem.end_node) + 1, -1)
    label[ends] = track
    claims, first = np.unique(problem.end_claim[ends]), problem.first_row
    of_factors, of_tables = runs(problem.numbers.coordinate_start, claims), runs(problem.row_start, claims)
    labels = np.full((len(of_factors) + len(of_tables), dim + 1), -1)
    labels[: len(of_factors), 0] = label[problem.coordinate_end[of_factors]]
    labels[len(of_factors) :] = label[problem.tables.ends[of_tables]]
    row_of = lineariser.row_of[of_tables]
    coordinate = np.append(of_factors, np.where(row_of >= 0, first + row_of, -1))
    force = np.append(solution.point.force[of_factors], solution.table_forces[of_tables])
    # Each claim's coordinates are consecutive, so Λ's columns move as its rows do.
    parts = (problem.factor_information, of_factors, 0), (problem.tables.upper, of_tables, len(of_factors))
    i, j, entries = map(np.concatenate, zip(*(_touching(*part, labels) for part in parts), strict=True))
    pulls, held, values, at = _sums(labels, coordinate, solution.jacobian, force, (i, j, entries), count, dim)
    reached, places = np.unique(at[1], return_inverse=True)
    coupling = csr_array((values, (at[0], places)), shape=(dim * count, len(reached)))
    coupling = coupling @ lineariser.sparse(solution.jacobian, reached)
    return pulls + (coupling @ tester.step).reshape(count, dim), held, coupling


def squared_pulls(solution: Solution) -> Floats:
    """By end: the square of the force that its table exerts on it."""
    problem, row_of = solution.problem, solution.lineariser.row_of
    jacobian = solution.point.jacobian[problem.first_row :]
    return _squared_pulls(problem.tables.ends, row_of, jacobian, solution.table_forces, len(problem.end_node))


def _touching(matrix: Sparse, rows: Ints, first: int, labels: Ints) -> tuple[Ints, Ints, Floats]:
    """The upper triangle's entries, in those rows, that a labelled end bears on, renumbered."""
    counts, touched = matrix.starts[rows + 1] - matrix.starts[rows], labels.max(axis=1) >= 0
    at, i = spans(matrix.starts[rows], counts), np.repeat(first + np.arange(len(rows)), counts)
    j = matrix.columns[at] + i - np.repeat(rows, counts)
    kept = np.flatnonzero((j >= i) & (touched[i] | touched[j]))
    return i[kept], j[kept], matrix.entries[at[kept]]


@kernel
def _sums(
    labels: Ints,
    coordinate: Ints,
    jacobian: Floats,
    force: Floats,
    upper: tuple[Ints, Ints, Floats],
    count: int,
    dim: int,
) -> tuple[Floats, Floats, Floats, Ints]:
    """f, A, and the derivatives of f by the coordinates, with their places."""
    pulls, held, (these, those, entries) = np.zeros((count, dim)), np.zeros((count, dim, dim)), upper
    for i in range(len(labels)):
        for k in range(dim + 1):
            for a in range(dim if labels[i, k] >= 0 and coordinate[i] >= 0 else 0):
                pulls[labels[i, k], a] += jacobian[coordinate[i], k, a] * force[i]
    room, done = 2 * dim * (dim + 1) * len(entries), 0
    values, at = np.empty(room), np.empty((2, room), np.int64)
    for n in range(len(entries)):
        i, j = these[n], those[n]
        for _ in range(1 + (i != j) if min(coordinate[i], coordinate[j]) >= 0 else 0):
            for k in range(dim + 1):
                for a in range(dim if labels[i, k] >= 0 else 0):
                    values[done] = slope = jacobian[coordinate[i], k, a] * entries[n]
                    at[0, done], at[1, done], done = dim * labels[i, k] + a, coordinate[j], done + 1
                    for m in range(dim + 1):
                        for b in range(dim if labels[j, m] == labels[i, k] else 0):
                            held[labels[i, k], a, b] += slope * jacobian[coordinate[j], m, b]
            i, j = j, i
    return pulls, held, values[:done], at[:, :done]


@kernel
def _squared_pulls(ends: Ints, row_of: Ints, jacobian: Floats, force: Floats, count: int) -> Floats:
    total = np.zeros((count, 3))
    for row in range(len(ends)):
        for k in range(ends.shape[1] if row_of[row] >= 0 else 0):
            for i in range(3 if ends[row, k] >= 0 else 0):
                total[ends[row, k], i] += jacobian[row_of[row], k, i] * force[row]
    return total[:, 0] ** 2 + total[:, 1] ** 2 + total[:, 2] ** 2
