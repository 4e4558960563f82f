"""Inverses and roots of small matrices that are regular on paper. Each function also takes a stack of them.

A robot admits sigmas from 10⁻⁹ to 10⁹ and levers of 10⁸ m, and a double has 16 digits. So a sum such as
I + J Σ Jᵀ can lose its smaller part altogether, and it is then luck whether a pivot comes out tiny, zero or
negative. These functions give NumPy's result wherever it has one, and otherwise that of the nearest regular
matrix. A lost direction is then far looser than the rest in an information, and never exact in a covariance.
"""

import numpy as np
from numpy.typing import ArrayLike

from driftmap.model.arrays import Floats

_ROUNDING = float(np.finfo(np.float64).eps)


def solve(matrix: ArrayLike, right: ArrayLike) -> Floats:
    """matrix⁻¹ · right."""
    matrix, right = np.asarray(matrix), np.asarray(right)
    try:
        return np.linalg.solve(matrix, right)
    except np.linalg.LinAlgError:
        return inverse(matrix) @ right


def inverse(matrix: ArrayLike) -> Floats:
    matrix = np.asarray(matrix)
    try:
        return np.linalg.inv(matrix)
    except np.linalg.LinAlgError:
        if matrix.ndim > 2:
            return np.array([inverse(each) for each in matrix])
    # Rows and columns are brought to one size first, since their units may differ by more than the rounding.
    rows = _or_one(np.abs(matrix).max(axis=1, keepdims=True)) ** 0.5
    columns = _or_one(np.abs(matrix).max(axis=0, keepdims=True)) ** 0.5
    left, values, right = np.linalg.svd(matrix / rows / columns)
    least = _ROUNDING * len(values)
    # Rounding has decided the sign of a lost direction too, and no variance may come out negative.
    values = np.where(values > least, values, np.copysign(least, np.einsum("ij,ji->i", right, left)))
    return (right.T / values) @ left.T / columns.T / rows.T


def cholesky(matrix: Floats) -> Floats:
    """The lower-triangular L with L Lᵀ = matrix."""
    try:
        return np.linalg.cholesky(matrix)
    except np.linalg.LinAlgError:
        if matrix.ndim > 2:
            return np.array([cholesky(each) for each in matrix])
    sizes = _or_one(np.abs(matrix.diagonal())) ** 0.5
    values, axes = np.linalg.eigh(matrix / np.outer(sizes, sizes))
    # A negative value shows how large the error is.
    values = np.maximum(values, max(-values[0], _ROUNDING))
    upper = np.asarray(np.linalg.qr(values[:, None] ** 0.5 * axes.T, mode="r"))
    return sizes[:, None] * upper.T * np.copysign(1.0, upper.diagonal())


def _or_one(sizes: Floats) -> Floats:
    return np.where(sizes > 0, sizes, 1.0)
