"""A route's clearance from the drawn walls, given how well the map places a vehicle that drives it.

A vehicle steers by the tags in its sight, so it is as far from where it thinks as the nearest of those is.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import log1p

import numpy as np
from numpy.typing import ArrayLike
from scipy.spatial import KDTree

from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.errors import InputError
from driftmap.world.centre_lines import LEVELS_APART_M
from driftmap.world.walls import Walls, densified

STEP_M, LONGEST_M = 0.5, 50_000.0
SIGHT_M, DRIFT = 15.0, 0.02  # Out of sight of tags, a sigma grows by this share of the way since the last.
_CANDIDATES = 4
_RAY = np.array([0.25, 0.5, 0.75])  # Shares of the way to a tag that must be free of rock.


@dataclass(frozen=True)
class Clearance:
    """The first three say where it is least. The arrays are for points along the route."""

    least_m: float
    where: Floats
    along_m: float
    points: Floats
    clearances_m: Floats
    tags: Ints  # The one that places the vehicle at each point, or -1 if the route passes none.
    blind_m: float  # How much of the route has no tag in sight.
    protection_m: float  # How far one false prior, survey or doubtful step could move those tags unseen.

    @property
    def is_checked(self) -> bool:
        """Whether anything bounds what one such mistake would take from the clearance."""
        return bool(np.isfinite(self.protection_m))


def clearance_of(
    route: ArrayLike,
    walls: Walls,
    tags: Estimates,
    protection_m: Callable[[Ints], float],
    confidence: float,
    radius_m: float,
) -> Clearance:
    if not (0 < confidence < 1 and 0 <= radius_m < np.inf):
        raise InputError("confidence must be between 0 and 1, such as 0.95, and radius_m at least 0")
    points = densified(_waypoints(route), STEP_M)
    along_m = np.append(0.0, np.linalg.norm(np.diff(points, axis=0), axis=1).cumsum())
    placed = walls.on_the_floor(points) if points.shape[1] == 2 else points
    is_usable = np.array([frame == MINE_FRAME for frame in tags.frames], np.bool_)
    tags = tags.where(is_usable & ~np.isin(tags.ids, tags.disputed))
    seen = _in_sight(placed, walls, tags.means)
    if not len(sighted := np.flatnonzero(seen >= 0)):
        return Clearance(-np.inf, points[0], 0.0, points, seen * np.inf, seen, float(along_m[-1]), np.inf)
    last = sighted[(sighted.searchsorted(np.arange(len(points)), "right") - 1).clip(0)]
    reach = (-2 * log1p(-confidence)) ** 0.5  # In sigmas, of the ellipse that holds that share.
    room = walls.room(placed, reach**2 * tags.covariances[seen[last], :2, :2])
    clearances_m = room.wall_m - radius_m - room.error_m - reach * DRIFT * np.abs(along_m - along_m[last])
    at, used = int(clearances_m.argmin()), tags.ids[seen[last]]
    blind_m = float(np.diff(along_m)[seen[1:] < 0].sum())
    least = float(clearances_m[at]), points[at], float(along_m[at])
    return Clearance(*least, points, clearances_m, used, blind_m, protection_m(np.unique(used)))


def _waypoints(route: ArrayLike) -> Floats:
    try:
        points = np.array(route, dtype=np.float64)
    except (TypeError, ValueError):
        points = np.empty(0)
    if points.shape[1:] not in ((2,), (3,)) or not len(points) or not np.isfinite(points).all():
        raise InputError("a route is a list of points, all as x, y or all as x, y, z")
    if (length_m := np.linalg.norm(np.diff(points, axis=0), axis=1).sum()) > LONGEST_M:
        raise InputError(f"a route may be {LONGEST_M:,.0f} m long, not {length_m:,.0f} m")
    return points


def _in_sight(points: Floats, walls: Walls, tags: Floats) -> Ints:
    """For each point: the row of the nearest tag on its level with no rock between them, or -1."""
    dim, seen = tags.shape[1], np.full(len(points), -1)
    near = KDTree(tags[:, :dim]).query(points[:, :dim], _CANDIDATES, distance_upper_bound=SIGHT_M)[1]
    for rows in np.asarray(near).T:
        at = np.flatnonzero((seen < 0) & (rows < len(tags)))
        ways = np.zeros((len(at), 3))
        ways[:, :dim] = tags[rows[at], :dim] - points[at, :dim]
        rays = (points[at, None] + ways[:, None] * _RAY[:, None]).reshape(-1, 3)
        is_free = (walls.room(rays).wall_m.reshape(-1, len(_RAY)) >= 0).all(axis=1) if len(at) else at < 0
        is_free &= (np.abs(ways[:, 2:]) < LEVELS_APART_M).all(axis=1)
        seen[at[is_free]] = rows[at[is_free]]
    return seen
