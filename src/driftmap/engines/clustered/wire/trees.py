"""Which lengths and angles a table is stated in: those of the shortest tree over its landmarks."""

import numpy as np

from driftmap.gaussian import coordinates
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
# A landmark that a piece holds no better than this may move far, and bend all that is measured from it by
# the square of its move. The bend by a sigma may have so much χ². See journal/protection-levels.md.
# In space another tree has lower triangles, which cost more than a slight bend does.
_LOOSE_M, _MOST_KINK = 0.02, {2: 1e-5, 3: 1e-4}
_LEAF_WEIGHT, _FAR_LESS = 100.0, 0.25
_LENGTH, _ANGLE, _TORSION = int(Row.LENGTH), int(Row.ANGLE), int(Row.TORSION)


def rows_for(message: Gaussian, is_joint: bool = False) -> Ints:
    """The tree's rows and, if it has tilts, two vertical ones: the pitch and roll of its surest corner.

    A joint's landmarks are held by the pieces beside it, so none is loose.
    """
    points, rows = message.points, tree_rows(message.points)
    if message.information is not None and not is_joint:
        rows = _around_loose(rows, points, message.information[: points.size, : points.size])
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


def _around_loose(rows: Ints, points: Floats, information: Floats) -> Ints:
    """Those rows, or else those of a tree whose loosest landmarks are leaves, if that bends far less."""
    held, axes = np.linalg.eigh(np.einsum("iaib->iab", information.reshape(*points.shape, *points.shape)))
    sigmas, names = held.clip(1 / SHORT_M**2) ** -0.5, np.arange(len(points))
    roots, loose = axes * sigmas[:, None], names[sigmas[:, 0] > _LOOSE_M].tolist()

    def kink(rows: Ints) -> float:
        nominal, slopes = coordinates.linearised(rows, names, points)
        inverse, total = np.linalg.pinv(slopes), 0.0
        for at in loose:
            move = np.outer(names == at, roots[at].sum(axis=1))
            moved = coordinates.evaluate(rows, points + move, points.shape[1])[0]
            bend = inverse @ (coordinates.difference(rows, moved, nominal) - slopes @ move.ravel())
            own = (information @ bend).reshape(points.shape)[at] @ roots[at]
            total += bend @ information @ bend - own @ own  # The loose one may give way.
        return total

    corners = sorted({*loose} & {*rows[rows[:, 0] == _ANGLE, 1].tolist()})
    if not corners or (now := kink(rows)) < _MOST_KINK[points.shape[1]]:
        return rows
    weights = (np.where(sigmas[:, 0] >= sigmas[at, 0], _LEAF_WEIGHT, 1.0) for at in corners)
    best = min((tree_rows(points, each) for each in weights), key=kink)
    return best if kink(best) < _FAR_LESS * now else rows


def shortest_tree(points: Floats, weights: Floats | float = 1.0) -> Bools:
    """Which points are joined: by the cheapest edge between two parts, again and again.

    An edge's cost is multiplied by the weights of its ends.
    """
    return _cheapest_tree(np.ascontiguousarray(points), weights * np.ones(len(points)))


@compiled
def _cheapest_tree(points: Floats, weights: Floats) -> Bools:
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
                if part[a] != part[b] and costs[a, b] * weights[a] * weights[b] < least:
                    least, near, far = costs[a, b] * weights[a] * weights[b], a, b
        joined[near, far] = joined[far, near] = True
        part[part == part[far]] = part[near]
        for a, c in (near, far), (far, near):
            for b in range(count if dim == 3 else 0):
                along = (squares[a, b] + squares[a, c] - squares[b, c]) / 2
                height = (squares[a, b] * squares[a, c] - along**2) / max(squares[a, b], squares[a, c])
                cost = plain[a, b] * (HEIGHT_M**2 / max(height, TINY)) ** 2
                costs[a, b] = costs[b, a] = max(costs[a, b], cost)
    return joined


def tree_rows(points: Floats, weights: Floats | float = 1.0) -> Ints:
    """As many rows as the points' shape has freedoms, naming them by their places.

    Each edge has a length. At each point, angles lead from its first neighbour to the others. In space the
    third and later neighbours have a torsion from the second, and so has each edge that goes on at both ends.
    """
    return _rows_of(shortest_tree(points, weights), points.shape[1] == 3)


@compiled
def _rows_of(joined: Bools, spatial: bool) -> Ints:
    count = len(joined)
    first, second = np.full(count, -1), np.full(count, -1)
    for a in range(count):
        for b in range(count - 1, -1, -1):
            if joined[a, b]:
                first[a], second[a] = b, first[a]
    rows = [(0, 0, 0, 0, 0)][:0]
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
