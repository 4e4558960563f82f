"""The values of a table's rows at given points, and their derivatives.

`landmarks` are ascending ids, with one row of `points` each, and must hold every landmark that the rows name.
A SEEN row is read as if its pose were the points' frame.
"""

import numpy as np

from driftmap.gaussian.blocks import Vector, cross, dot, scaled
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


def linearised(
    rows: Ints, landmarks: Ints, points: Floats, up: Floats | None = None
) -> tuple[Floats, Floats]:
    """The values, and their dense Jacobian by the flattened points. Vertical rows add `up` to those."""
    at, (row, corner) = indexed(rows, landmarks), np.nonzero(named(rows))
    value, slopes = evaluate(at, np.ascontiguousarray(points), points.shape[1])
    if up is not None:
        some = np.flatnonzero(is_vertical(rows))
        value[some], slopes[some] = vertical(at[some], points, up)
        at[some, at[some, 0] + 2], points = len(points), np.vstack([points, up])
    jacobian = np.zeros((len(rows), *points.shape))
    np.add.at(jacobian, (row, at[row, corner + 1]), slopes[row, corner])
    return value, jacobian.reshape(len(rows), points.size)


def is_vertical(rows: Ints) -> Bools:
    kinds = rows[:, 0]
    return ((kinds == _ANGLE) & (rows[:, 3] == rows[:, 1])) | (
        (kinds == _TORSION) & (rows[:, 4] == rows[:, 1])
    )


def vertical(rows: Ints, points: Floats, ups: Floats) -> tuple[Floats, Floats]:
    """`evaluate` for vertical rows. The derivative by the last point is that by the direction up."""
    count, last = np.arange(len(rows)), rows[:, 0] + 1
    corners = points[rows[:, 1:], :3]
    corners -= corners[:, :1].copy()
    corners[count, last] = ups
    value, slopes = evaluate(
        np.column_stack([rows[:, 0], 4 * count[:, None] + np.arange(4)]), corners.reshape(-1, 3), 3
    )
    slopes[:, 0] += slopes[count, last]
    return value, slopes


def ups_of(rows: Ints, value: Floats, points: Floats) -> tuple[Ints, Floats]:
    """Of `indexed` vertical rows: the torsions whose edge has an angle too, and where each pair has up."""
    names = list(map(tuple, rows[:, :3].tolist()))
    place = {name: n for n, name in enumerate(names)}
    found = [(n, place.get((_ANGLE, *name[1:]), -1)) for n, name in enumerate(names) if name[0] == _TORSION]
    torsions, angles = np.array([pair for pair in found if pair[1] >= 0], dtype=np.int64).reshape(-1, 2).T
    a, b, c = points[rows[torsions, 1:4].T, :3]
    along, normal = (
        x / (np.linalg.norm(x, axis=1, keepdims=True) + TINY) for x in (b - a, np.cross(b - a, c - a))
    )
    twist, angle = value[torsions, None], value[angles, None]
    side = np.cos(twist) * np.cross(normal, along) + np.sin(twist) * normal
    return torsions, np.cos(angle) * along + np.sin(angle) * side


def difference(rows: Ints, value: Floats, nominal: Floats) -> Floats:
    """value − nominal, with angles wrapped into ±π."""
    gap = value - nominal
    return np.where((rows[:, 0] == _ANGLE) | (rows[:, 0] == _TORSION), wrapped(gap), gap)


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
        uu = dot(u, u) + TINY
        if kind == _LENGTH:
            value[n] = np.sqrt(uu)
            for_b = scaled(1 / value[n], u)
        elif kind == _ANGLE:
            v = gap_between(points, a, rows[n, 3], dim)
            normal = cross(u, v)
            sine = normal[2] if dim == 2 else np.sqrt(dot(normal, normal))
            axis = (0.0, 0.0, 1.0) if dim == 2 else scaled(1 / (sine + TINY), normal)
            value[n] = np.arctan2(sine, dot(u, v))
            for_b, for_c = scaled(-1 / uu, cross(axis, u)), scaled(1 / (dot(v, v) + TINY), cross(axis, v))
        else:
            v, w, length = (
                gap_between(points, a, rows[n, 3], dim),
                gap_between(points, a, rows[n, 4], dim),
                np.sqrt(uu),
            )
            p, q = cross(u, v), cross(u, w)
            value[n] = np.arctan2(dot(u, cross(p, q)) / length, dot(p, q))
            for_c, for_d = scaled(-length / (dot(p, p) + TINY), p), scaled(length / (dot(q, q) + TINY), q)
            of_c, of_d = scaled(-dot(u, v) / uu, for_c), scaled(-dot(u, w) / uu, for_d)
            for_b = of_c[0] + of_d[0], of_c[1] + of_d[1], of_c[2] + of_d[2]
        for i in range(dim):
            slopes[n, 0, i] = -for_b[i] - for_c[i] - for_d[i]
            slopes[n, 1, i], slopes[n, 2, i] = for_b[i], for_c[i]
            if dim == 3:
                slopes[n, 3, i] = for_d[i]


@inlined
def gap_of(kind: int, gap: float) -> float:
    """A `difference` in one row of that kind."""
    if abs(gap) > np.pi and _ANGLE <= kind <= _TORSION:
        return float(gap - 2 * np.pi * np.rint(gap / (2 * np.pi)))
    return gap


@inlined
def gap_between(points: Floats, a: int, b: int, dim: int) -> Vector:
    up = points[b, 2] - points[a, 2] if dim == 3 else 0.0
    return points[b, 0] - points[a, 0], points[b, 1] - points[a, 1], up
