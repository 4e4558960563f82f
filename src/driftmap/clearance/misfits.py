"""Refuses a drawing and a map that can't be laid on each other, and names the cause."""

import numpy as np

from driftmap.clearance.placing import (
    ABOVE_M,
    floors_at_their_heights,
    floors_in_plan,
    is_under_another,
)
from driftmap.model.arrays import Bools, Floats
from driftmap.model.beliefs import Estimates
from driftmap.model.errors import InputError
from driftmap.world.walls import Walls

_SAME_ORIGIN = "the drawing needs the map's origin, which in degrees or feet is the first line's first vertex"


def refuse_a_misfit(tags: Estimates, beside: Estimates, walls: Walls) -> None:
    """For a route that sees no tag. `beside` are the tags that are near it in plan."""
    if len(tags.ids) and _is_buried(tags, walls).all():
        raise InputError(
            f"no tag of the map is in a drawn tunnel: the tags are at {_extent(tags.means)}, and the tunnels "
            f"at {_extent(walls.middles)}; {_SAME_ORIGIN}"
        )
    in_plan = floors_in_plan(beside, walls)
    if not len(in_plan.points):
        return
    floors = floors_at_their_heights(beside, in_plan)
    if not len(floors.points):
        if len(floors_at_their_heights(tags, floors_in_plan(tags, walls)).points):
            return  # The heights fit elsewhere, so these tags are on a level that isn't drawn.
        tags_m, floor_m = np.median(beside.means[in_plan.points, 2]), np.median(in_plan.feet[:, 2])
        raise InputError(
            f"the tags along the route are at a height of {tags_m:.1f} m, and the drawn floor at "
            f"{floor_m:.1f} m; the drawing needs the map's heights"
        )
    if tags.means.shape[1] == 2 and np.isin(floors.points, floors.points[is_under_another(floors)]).all():
        raise InputError(
            "two levels overlap all along the route, and the map has no heights to say which its tags are on"
        )


def refuse_other_heights(points: Floats, tags: Estimates, walls: Walls) -> None:
    """For a route with heights that is on no floor anywhere, if the drawing is the likely cause."""
    floors = walls.floors_near(points, 0.0)
    if len(np.unique(floors.points)) < len(points):
        return
    if tags.means.shape[1] == 2 and not walls.middles[:, 2].any():
        raise InputError("neither the drawing nor the map has heights, so give the route without them")
    under_m = floors.feet[:, 2] - points[floors.points, 2]
    if (is_close := np.abs(under_m) < ABOVE_M).any():
        raise InputError(
            f"the whole route is {np.median(under_m[is_close]):.1f} m under its centre line, "
            "which must be drawn at the height of the floor"
        )


def _is_buried(tags: Estimates, walls: Walls) -> Bools:
    return ~np.isin(np.arange(len(tags.ids)), floors_in_plan(tags, walls).points)


def _extent(points: Floats) -> str:
    (west, south), (east, north) = points[:, :2].min(axis=0), points[:, :2].max(axis=0)
    return f"x {west:.0f} to {east:.0f}, y {south:.0f} to {north:.0f}"
