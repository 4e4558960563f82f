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
from driftmap.world.grid import Grid, crs_named

SAME_END_M = 0.15  # Degrees with six decimals round by less.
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
        shift[2] = self._rise_m(points, grid)
        return lambda drawn: self.grid.taken(drawn, grid) + shift

    def _rise_m(self, points: Floats, grid: Grid) -> float:
        """If either system names no heights, a program may have converted them or left them alone."""
        rise_m, marks = self.grid.rise_m(grid), np.array(self.marks)
        are_named = all(crs_named(each.crs).is_compound for each in (self.grid, grid))
        if are_named or not rise_m or marks.shape[1:] != (3,):
            return rise_m * are_named
        lack_m = (
            np.median((marks - (self.grid.origin or 0.0))[:, 2]) - np.median(points[:, 2]) * grid.units_m[2]
        )
        return rise_m if abs(lack_m - rise_m) < abs(lack_m) else 0.0

    def is_but_for_rounding(self, grid: Grid) -> bool:
        """Whether that is its own grid, as a drawing that was saved again would choose it."""
        if not (self.marks and self.grid.can_take(grid) and grid.origin == self.grid.origin):
            return False
        marks = np.array(self.marks)
        moves = self.grid.taken(grid.from_metres(marks), grid) + (grid.origin or 0.0) - marks
        return bool(np.linalg.norm(moves, axis=1).max() <= SAME_END_M)


def _shift_onto(marks: Floats, plan: Floats) -> Floats:
    """What lays vertices on the ends of the map's tunnels.

    A shift must fit two ends, and every end that fits with no shift or with another that fits two. So neither
    faces that have advanced alike, nor a regular pattern of pillars, can pass for one.
    """
    vertices, marks = KDTree(plan), np.unique(marks, axis=0)
    near = vertices.query_ball_point(marks, _LONGEST_SHIFT_M)
    shifts = np.vstack([np.zeros(2), *(mark - plan[rows] for mark, rows in zip(marks, near, strict=True))])
    shifts = shifts[np.argsort(np.linalg.norm(shifts, axis=1))]
    fits = vertices.query(marks - shifts[:, None])[0] <= SAME_END_M
    wanted = fits[0] | fits[fits.sum(axis=1) > 1].any(axis=0)
    if wanted.any() and (is_whole := fits[:, wanted].all(axis=1)).any():
        return shifts[is_whole.argmax()]
    if fits[0].any():
        return shifts[0]
    raise InputError(
        "the drawing is on another datum than the fleet's, and the ends of its tunnels don't show by how "
        "much that has moved it; save it in the coordinate system of the fleet's drawing"
    )
