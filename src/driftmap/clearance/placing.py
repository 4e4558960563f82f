"""Which floor of the drawing a route's points stand on, and which the map's tags hang over."""

from typing import NamedTuple

import numpy as np
import shapely

from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.model.errors import InputError
from driftmap.world.slabs import STOREY_M, unit
from driftmap.world.walls import Floors, Walls

NOWHERE = -1
BELOW_M, ABOVE_M = 1.0, 5.0  # How far from a drawn floor something may be, and still be in that tunnel.
TALLER_M = 3.0  # How much higher than wide a tunnel may be.
OVERBREAK_M = 1.5  # How far behind a drawn wall its tags may hang.
_SIGMAS = 3.0  # A tag may be further off than all those by its own error.


class Places(NamedTuple):
    """For each of some points: its slab or `NOWHERE`, and the nearest spot on that floor."""

    slabs: Ints
    feet: Floats


def place_route(points: Floats, walls: Walls) -> Places:
    """A point in the rock goes to the nearest tunnel at its height."""
    floors = walls.floors_near(points, walls.widest_m)
    if has_heights := points.shape[1] == 3:
        up_m = points[floors.points, 2] - floors.feet[:, 2]
        floors = _only(floors, (up_m >= -BELOW_M) & (up_m < ABOVE_M))
    floors = _only(floors, floors.gaps_m <= _least(floors, floors.gaps_m))
    is_under = is_under_another(floors)
    if is_under.any() and not has_heights:
        x, y = points[floors.points[is_under.argmax()]]
        raise InputError(f"at {x:.1f}, {y:.1f} there are two levels, so the route needs heights")
    places = nearest(floors := _only(floors, ~is_under), len(points))
    for at in np.unique(floors.points[floors.gaps_m > 0]):
        if shapely.intersects_xy(walls.level_of(places.slabs[at]).space, *points[at, :2]):
            places.slabs[at] = NOWHERE  # It is over or under a ramp, which is at its height only further on.
    return places


def place_tags(tags: Estimates, walls: Walls) -> Places:
    """A tag that may as well be on another level, or on the other side of a pillar, is `NOWHERE`."""
    floors = floors_at_their_heights(tags, floors_in_plan(tags, walls))
    places = nearest(floors, len(tags.ids))
    means = tags.means[floors.points, :2]
    ways, nearest_ways = unit(floors.feet[:, :2] - means), unit(places.feet[floors.points, :2] - means)
    is_as_near = floors.gaps_m < 2 * _least(floors, floors.gaps_m)
    is_opposite = is_as_near & (np.vecdot(ways, nearest_ways) < -0.5)
    places.slabs[floors.points[is_opposite | is_under_another(floors)]] = NOWHERE
    return places


def floors_in_plan(tags: Estimates, walls: Walls) -> Floors:
    """Those on whose walls each tag may hang, if heights are left aside."""
    sigmas_m = np.sqrt(np.linalg.eigvalsh(tags.covariances[:, :2, :2])[:, -1].clip(0))
    return walls.floors_near(tags.means, OVERBREAK_M + np.minimum(_SIGMAS * sigmas_m, walls.widest_m))


def floors_at_their_heights(tags: Estimates, floors: Floors) -> Floors:
    """Those that each tag may hang over. A floor that is surely under it hides the levels below.

    A drawing has no roofs. So a tag is taken to hang on a high one only if no floor is nearer under it.
    """
    if tags.means.shape[1] == 2:
        return floors
    up_m = tags.means[floors.points, 2] - floors.feet[:, 2]
    errors_m = _SIGMAS * np.sqrt(tags.covariances[floors.points, 2, 2].clip(0))
    hidden_m = _least(floors, np.where((up_m >= errors_m) & (floors.gaps_m == 0), up_m, np.inf)) + STOREY_M
    is_over = (up_m >= -BELOW_M - errors_m) & (up_m < hidden_m)
    is_high = _least(floors, np.where(is_over, up_m, np.inf)) >= ABOVE_M + errors_m
    roofs_m = np.where(is_high, floors.widths_m + TALLER_M, ABOVE_M)
    return _only(floors, is_over & (up_m < roofs_m + errors_m))


def _only(floors: Floors, keep: Bools) -> Floors:
    return Floors._make(column[keep] for column in floors)


def _least(floors: Floors, values: Floats) -> Floats:
    """For each pair, the least value among the pairs of its point."""
    least = np.full(floors.points.max(initial=0) + 1, np.inf)
    np.minimum.at(least, floors.points, values)
    return least[floors.points]


def is_under_another(floors: Floors) -> Bools:
    depths_m = -floors.feet[:, 2]
    return depths_m > _least(floors, depths_m) + STOREY_M


def nearest(floors: Floors, count: int) -> Places:
    order = np.lexsort((floors.asides_m, floors.gaps_m))
    placed, firsts = np.unique(floors.points[order], return_index=True)
    places = Places(np.full(count, NOWHERE), np.zeros((count, 3)))
    places.slabs[placed], places.feet[placed] = floors.slabs[order[firsts]], floors.feet[order[firsts]]
    return places
