"""Lays a drawing on a map's grid.

Programs go from one datum to another in ways that differ by metres, and a file doesn't say which was used.
So a drawing on another datum is then moved to where the map has the ends of its tunnels.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.world.grid import Grid

_SAME_END_M = 0.15  # Degrees with six decimals round by less.
_SHIFTS_TRIED = 32  # From each end of a tunnel, to so many of the nearest vertices.


class Sheet(NamedTuple):
    """What a map has of its first drawing."""

    grid: Grid
    marks: tuple[tuple[float, ...], ...]  # Where some of the tunnels' ends are on the map.

    def placing(self, points: Floats, grid: Grid) -> Callable[[Floats], Floats]:
        """From the coordinates of a drawing with those vertices to the map's metres, less its origin."""
        shift = np.zeros(3)
        if self.marks and not self.grid.shares_a_datum(grid):
            marks = np.array(self.marks)[:, :2] - (self.grid.origin[:2] or 0.0)
            shift[:2] = _shift_onto(marks, self.grid.taken(points, grid)[:, :2])
        return lambda drawn: self.grid.taken(drawn, grid) + shift


def _shift_onto(marks: Floats, plan: Floats) -> Floats:
    """What lays vertices on most ends of the fleet's tunnels. One end is enough only if it needs no shift."""
    vertices = KDTree(plan)
    nearest = vertices.query(marks, range(1, min(_SHIFTS_TRIED, len(plan)) + 1))[1]
    shifts = np.vstack([np.zeros(2), *(marks[:, None] - plan[nearest])])
    shifts = shifts[np.argsort(np.linalg.norm(shifts, axis=1))]
    confirmed = (vertices.query(marks - shifts[:, None])[0] <= _SAME_END_M).sum(axis=1) - shifts.any(axis=1)
    if not confirmed.max():
        raise InputError(
            "the drawing is on another datum than the fleet's, and no two ends of its tunnels show by how "
            "much that has moved it; save it in the coordinate system of the fleet's drawing"
        )
    return shifts[confirmed.argmax()]
