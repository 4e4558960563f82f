"""Which lengths and angles a table is stated in: those of the shortest tree over its landmarks."""

import numpy as np

from driftmap.gaussian.message import Gaussian
from driftmap.gaussian.table import Row
from driftmap.geometry.group import TINY
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled

SHORT_M = 2.0  # The direction of a shorter edge is too uncertain to measure angles from.
# In space turns don't commute, so a corner that noise turns by θ kinks the tunnel by θ². An edge costs more
# if it is shorter than this arm, or makes a lower triangle than this with the next. See journal/rows.md.
ARM_M, HEIGHT_M = 4.0, 2.0
_LAST_RESORT = 1e6
_LENGTH, _ANGLE, _TORSION = int(Row.LENGTH), int(Row.ANGLE), int(Row.TORSION)


def rows_for(message: Gaussian) -> Ints:
    """The tree's rows and, if it has tilts, two vertical ones: the pitch and roll of its surest corner."""
    points, rows = message.points, tree_rows(np.ascontiguousarray(message.points))
    if message.up is None or not len(corners := rows[rows[:, 0] == _ANGLE, 1:4]):
        return rows
    a, b, c = np.vstack([corners, corners[:, [0, 2, 1]]]).T
    sizes = message.vector if message.information is None else message.information.diagonal()
    variances = 1 / (np.abs(sizes[: points.size]).reshape(points.shape).sum(axis=1) + TINY)
    edges = points[b] - points[a]
    level, area, length = (
        np.square(x).sum(axis=1) + TINY
        for x in (np.cross(edges, message.up), np.cross(edges, points[c] - points[a]), edges)
    )
    errors = (variances[a] + variances[b] + variances[c]) * (length / area + 1 / level) * length / level
    best = errors.argmin()
    low, high = sorted((a[best], b[best]))
    return np.vstack([rows, (_ANGLE, low, high, low, 0), (_TORSION, low, high, c[best], low)])


@compiled
def shortest_tree(points: Floats) -> Bools:
    """Which points are joined: by the cheapest edge between two parts, again and again."""
    count, dim = points.shape
    joined, part, squares = (
        np.zeros((count, count), np.bool_),
        np.arange(count),
        np.full((count, count), TINY),
    )
    for a in range(count):
        for b in range(count):
            for axis in range(dim):
                squares[a, b] += (points[a, axis] - points[b, axis]) ** 2
    if dim == 2:
        costs = squares + _LAST_RESORT * (squares < SHORT_M**2)
    else:
        costs = squares * np.maximum(ARM_M**2 / squares, 1.0) ** 3
    plain = costs.copy()
    for _ in range(count - 1):
        least, near, far = np.inf, 0, 0
        for a in range(count):
            for b in range(a):
                if part[a] != part[b] and costs[a, b] < least:
                    least, near, far = costs[a, b], a, b
        joined[near, far] = joined[far, near] = True
        part[part == part[far]] = part[near]
        for a, c in (near, far), (far, near):
            for b in range(count if dim == 3 else 0):
                along = (squares[a, b] + squares[a, c] - squares[b, c]) / 2
                height = (squares[a, b] * squares[a, c] - along**2) / max(squares[a, b], squares[a, c])
                cost = plain[a, b] * (HEIGHT_M**2 / max(height, TINY)) ** 2
                costs[a, b] = costs[b, a] = max(costs[a, b], cost)
    return joined


@compiled
def tree_rows(points: Floats) -> Ints:
    """As many rows as the points' shape has freedoms, naming them by their places.

    Each edge has a length. At each point, angles lead from its first neighbour to the others. In space the
    third and later neighbours have a torsion from the second, and so has each edge that goes on at both ends.
    """
    joined, count = shortest_tree(points), len(points)
    first, second = np.full(count, -1), np.full(count, -1)
    for a in range(count):
        for b in range(count - 1, -1, -1):
            if joined[a, b]:
                first[a], second[a] = b, first[a]
    rows, spatial = [(0, 0, 0, 0, 0)][:0], points.shape[1] == 3
    for a in range(count):
        for b in range(count):
            if not joined[a, b]:
                continue
            if a < b:
                rows.append((_LENGTH, a, b, 0, 0))
            if b != first[a]:
                rows.append((_ANGLE, a, first[a], b, 0))
            if spatial and b != first[a] and b != second[a]:
                rows.append((_TORSION, min(a, first[a]), max(a, first[a]), second[a], b))
            if spatial and a < b and second[a] >= 0 and second[b] >= 0:
                near = second[a] if first[a] == b else first[a]
                rows.append((_TORSION, a, b, near, second[b] if first[b] == a else first[b]))
    out = np.empty((len(rows), 5), dtype=np.int64)
    for i, row in enumerate(rows):
        for j in range(5):
            out[i, j] = row[j]
    return out
