"""The nearest few of a set of points. Along tunnels, a sweep is several times as quick as a k-d tree."""

import numpy as np

from driftmap.graph.tools.kernel import bare, inlined
from driftmap.graph.tools.lanes import Pointer, at
from driftmap.model.arrays import Floats, Ints

_SWEEP = np.array([0.62, 0.53, 0.17])  # Square to no tunnel that follows the axes.


class Neighbours:
    def __init__(self, points: Floats) -> None:
        self._direction = _SWEEP[: points.shape[1]] / np.linalg.norm(_SWEEP[: points.shape[1]])
        along = points @ self._direction
        self._order = np.argsort(along)
        self._swept = np.ascontiguousarray(np.column_stack([along, points]).take(self._order, axis=0))

    def nearest(self, positions: Floats, count: int) -> Ints:
        """For each position, that many of the points, nearest first."""
        asked = np.ascontiguousarray(np.column_stack([positions @ self._direction, positions]))
        order, found = np.argsort(asked[:, 0]), np.zeros((len(asked), count), dtype=np.int64)
        _nearest(self._swept, asked, order, np.empty(count), found)
        return self._order[found]


@bare
def _nearest(points: Floats, asked: Floats, order: Ints, squares: Floats, found: Ints) -> None:
    """Both have the distance along the sweep first. It bounds the true distance from below."""
    size, last, middle, best = points.shape[1], len(squares) - 1, 0, at(squares, 0)
    for n in order:
        own, nearest = at(asked, n * size), at(found, n * len(squares))
        while middle < len(points) and points[middle, 0] < own[0]:
            middle += 1
        for i in range(len(squares)):
            best[i] = np.inf
        left, right = middle - 1, middle
        while left >= 0 or right < len(points):  # Outwards, until each side is out of reach.
            if left >= 0:
                left = (
                    left - 1
                    if _consider(at(points, left * size), left, own, size, best, nearest, last)
                    else -1
                )
            if right < len(points):
                within = _consider(at(points, right * size), right, own, size, best, nearest, last)
                right = right + 1 if within else len(points)


@inlined
def _consider(
    point: Pointer, i: int, own: Pointer, size: int, best: Pointer, nearest: Pointer, last: int
) -> bool:
    """Ranks the point among the nearest. Returns whether one further along the sweep still could be."""
    square, gap = (point[1] - own[1]) ** 2 + (point[2] - own[2]) ** 2, last
    square += (point[3] - own[3]) ** 2 if size == 4 else 0.0
    if square < best[last]:
        while gap and square < best[gap - 1]:
            best[gap], nearest[gap], gap = best[gap - 1], nearest[gap - 1], gap - 1
        best[gap], nearest[gap] = square, i
    return (point[0] - own[0]) ** 2 < best[last]
