"""Many small symmetric matrices at once. On these, a call to LAPACK costs ten times its arithmetic."""

import numpy as np

from driftmap.graph.tools.kernel import bare, inlined
from driftmap.graph.tools.lanes import Pointer, at
from driftmap.model.arrays import Floats


def whitened_squares(matrices: Floats, ridges: Floats, vectors: Floats) -> tuple[Floats, Floats]:
    """vᵀ (M + ridge · I)⁻¹ v and log √det (M + ridge · I). Both are NaN where M isn't positive definite."""
    out, size = np.full((2, len(vectors)), np.nan), vectors.shape[1]
    matrices, ridges, vectors = map(np.ascontiguousarray, (matrices, ridges, vectors))
    _whitened_squares(matrices, ridges, vectors, np.empty(size * (size + 1)), out)
    return out[0], out[1]


@bare
def _whitened_squares(matrices: Floats, ridges: Floats, vectors: Floats, room: Floats, out: Floats) -> None:
    size = vectors.shape[1]
    lower, y = at(room, 0), at(room, size * size)
    for n in range(len(vectors)):
        matrix, definite = at(matrices, n * size * size), True
        for share in range(2):
            for i in range(size * size):
                lower[i] = matrix[i]
            for i in range(size):
                lower[i * size + i] += share * ridges[n]
            definite = definite and factored(lower, size)
        if definite:
            square = volume = 0.0
            for i in range(size):
                y[i] = (vectors[n, i] - short_dot(at(lower, i * size), y, i)) / lower[i * size + i]
                square, volume = square + y[i] * y[i], volume + np.log(lower[i * size + i])
            out[0, n], out[1, n] = square, volume


@inlined
def factored(matrix: Pointer, size: int) -> bool:
    """Turns the lower triangle into its Cholesky factor, unless it isn't positive definite."""
    for i in range(size):
        row = at(matrix, i * size)
        for j in range(i):
            row[j] = (row[j] - short_dot(row, at(matrix, j * size), j)) / matrix[j * size + j]
        pivot = row[i] - short_dot(row, row, i)
        if not pivot > 0:
            return False
        row[i] = np.sqrt(pivot)
    return True


@inlined
def short_dot(a: Pointer, b: Pointer, count: int) -> float:
    """One at a time, since these have just been written so."""
    total, a = 0.0, at(a, 0)
    for i in range(count):
        total += a[i] * b[i]
    return total
