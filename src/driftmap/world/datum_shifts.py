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
_LONGEST_SHIFT_M = 10.0  # The ways between two datums differ by less.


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
    """What lays vertices on the ends of the map's tunnels.

    A shift must fit two ends, and every end that fits with no shift or with another that fits two. So neither
    faces that have advanced alike, nor a regular pattern of pillars, can pass for one.
    """
    vertices, marks = KDTree(plan), np.unique(marks, axis=0)
    near = vertices.query_ball_point(marks, _LONGEST_SHIFT_M)
    shifts = np.vstack([np.zeros(2), *(mark - plan[rows] for mark, rows in zip(marks, near, strict=True))])
    shifts = shifts[np.argsort(np.linalg.norm(shifts, axis=1))]
    fits = vertices.query(marks - shifts[:, None])[0] <= _SAME_END_M
    wanted = fits[0] | fits[fits.sum(axis=1) > 1].any(axis=0)
    if wanted.any() and (is_whole := fits[:, wanted].all(axis=1)).any():
        return shifts[is_whole.argmax()]
    if fits[0].any():
        return shifts[0]
    raise InputError(
        "the drawing is on another datum than the fleet's, and the ends of its tunnels don't show by how "
        "much that has moved it; save it in the coordinate system of the fleet's drawing"
    )
