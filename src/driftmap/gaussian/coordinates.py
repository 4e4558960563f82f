"""The values of a table's rows at given points, and their derivatives.

`landmarks` are ascending ids, with one row of `points` each, and must hold every landmark that the rows name.
A SEEN row is read as if its pose were the points' frame.
"""

import numpy as np
from scipy.sparse import csr_array

from driftmap.gaussian.blocks import Vector
from driftmap.gaussian.kernel import inlined, kernel
from driftmap.gaussian.table import Row
from driftmap.geometry.group import TINY, wrapped
from driftmap.model.arrays import Bools, Floats, Ints

_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)
_NAMED = np.arange(4) < np.array([2, 3, 4, 1])[:, None]


def named(rows: Ints) -> Bools:
    """(n, 4): which of each row's a, b, c and d are landmarks."""
    return _NAMED[rows[:, 0]]


def indexed(rows: Ints, landmarks: Ints) -> Ints:
    """The rows, with each landmark's id replaced by its place among the landmarks."""
    out, is_landmark = rows.copy(), named(rows)
    ids = rows[:, 1:][is_landmark]
    at = np.searchsorted(landmarks, ids)
    if len(ids) and (not len(landmarks) or np.any(landmarks.take(at, mode="clip") != ids)):
        raise KeyError(int(np.setdiff1d(ids, landmarks)[0]))
    out[:, 1:][is_landmark] = at
    return out


def values(rows: Ints, landmarks: Ints, points: Floats) -> Floats:
    return evaluate(indexed(rows, landmarks), np.ascontiguousarray(points), points.shape[1])[0]


def linearised(rows: Ints, landmarks: Ints, points: Floats) -> tuple[Floats, Floats]:
    """The values, and their dense Jacobian by the flattened points."""
    value, row, column, slope = _entries(rows, landmarks, points)
    jacobian = np.zeros((len(rows), points.size))
    np.add.at(jacobian, (row, column), slope)
    return value, jacobian


def sparse_linearised(rows: Ints, landmarks: Ints, points: Floats) -> tuple[Floats, csr_array]:
    value, row, column, slope = _entries(rows, landmarks, points)
    return value, csr_array((slope, (row, column)), shape=(len(rows), points.size))


def difference(rows: Ints, value: Floats, nominal: Floats) -> Floats:
    """value − nominal, with angles wrapped into ±π."""
    gap = value - nominal
    return np.where((rows[:, 0] == _ANGLE) | (rows[:, 0] == _TORSION), wrapped(gap), gap)


def _entries(rows: Ints, landmarks: Ints, points: Floats) -> tuple[Floats, Ints, Ints, Floats]:
    at, dim = indexed(rows, landmarks), points.shape[1]
    value, slopes = evaluate(at, np.ascontiguousarray(points), dim)
    row, corner = np.nonzero(named(rows))
    column = at[row, corner + 1, None] * dim + np.arange(dim)
    return value, row.repeat(dim), column.ravel(), slopes[row, corner].ravel()


def evaluate(rows: Ints, points: Floats, dim: int) -> tuple[Floats, Floats]:
    """For `indexed` rows: their values, and (n, 4, dim) derivatives by the points a, b, c and d."""
    value, slopes = np.empty(len(rows)), np.zeros((len(rows), 4, dim))
    fill(rows, points, dim, value, slopes)
    return value, slopes


@kernel
def fill(rows: Ints, points: Floats, dim: int, value: Floats, slopes: Floats) -> None:
    """`evaluate`, into zeroed arrays. In the plane, `slopes` needs no room for the point d."""
    none = (0.0, 0.0, 0.0)
    for n in range(len(rows)):
        kind, a = rows[n, 0], rows[n, 1]
        if kind == _SEEN:
            value[n], slopes[n, 0, rows[n, 4]] = points[a, rows[n, 4]], 1.0
            continue
        u, for_c, for_d = gap_between(points, a, rows[n, 2], dim), none, none
        uu = _dot(u, u) + TINY
        if kind == _LENGTH:
            value[n] = np.sqrt(uu)
            for_b = _times(1 / value[n], u)
        elif kind == _ANGLE:
            v = gap_between(points, a, rows[n, 3], dim)
            normal = _cross(u, v)
            sine = normal[2] if dim == 2 else np.sqrt(_dot(normal, normal))
            axis = (0.0, 0.0, 1.0) if dim == 2 else _times(1 / (sine + TINY), normal)
            value[n] = np.arctan2(sine, _dot(u, v))
            for_b, for_c = _times(-1 / uu, _cross(axis, u)), _times(1 / (_dot(v, v) + TINY), _cross(axis, v))
        else:
            v, w, length = (
                gap_between(points, a, rows[n, 3], dim),
                gap_between(points, a, rows[n, 4], dim),
                np.sqrt(uu),
            )
            p, q = _cross(u, v), _cross(u, w)
            value[n] = np.arctan2(_dot(u, _cross(p, q)) / length, _dot(p, q))
            for_c, for_d = _times(-length / (_dot(p, p) + TINY), p), _times(length / (_dot(q, q) + TINY), q)
            of_c, of_d = _times(-_dot(u, v) / uu, for_c), _times(-_dot(u, w) / uu, for_d)
            for_b = of_c[0] + of_d[0], of_c[1] + of_d[1], of_c[2] + of_d[2]
        for i in range(dim):
            slopes[n, 0, i] = -for_b[i] - for_c[i] - for_d[i]
            slopes[n, 1, i], slopes[n, 2, i] = for_b[i], for_c[i]
            if dim == 3:
                slopes[n, 3, i] = for_d[i]


@inlined
def gap_between(points: Floats, a: int, b: int, dim: int) -> Vector:
    up = points[b, 2] - points[a, 2] if dim == 3 else 0.0
    return points[b, 0] - points[a, 0], points[b, 1] - points[a, 1], up


@inlined
def _dot(u: Vector, v: Vector) -> float:
    return u[0] * v[0] + u[1] * v[1] + u[2] * v[2]


@inlined
def _cross(u: Vector, v: Vector) -> Vector:
    return u[1] * v[2] - u[2] * v[1], u[2] * v[0] - u[0] * v[2], u[0] * v[1] - u[1] * v[0]


@inlined
def _times(scale: float, u: Vector) -> Vector:
    return scale * u[0], scale * u[1], scale * u[2]
