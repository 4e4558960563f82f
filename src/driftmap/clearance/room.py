"""How much room is left between the walls and everywhere that a vehicle may be."""

import numpy as np
import shapely

from driftmap.clearance.placing import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.world.slabs import SEAM_M, to_the_left, unit
from driftmap.world.walls import Walls


def room_along(points: Floats, slabs: Ints, ellipses: Floats, radii_m: Floats, walls: Walls) -> Floats:
    """For each point of a route, in plan. It is negative in the rock, and minus infinity on no floor.

    The vehicle is within its radius of one of its point's `ellipses`, (points, any, 2, 2), each the matrix E
    of xᵀ E⁻¹ x ≤ 1. Where there is less room between two points than at either, the tighter one gets that.
    """
    at_m, onward_m = np.full((2, len(points)), -np.inf)
    for here in np.split(np.arange(len(points)), np.flatnonzero(np.diff(slabs)) + 1):
        if (slab := int(slabs[here[0]])) == NOWHERE:
            continue
        level, ahead = walls.level_of(slab), np.minimum(here + 1, len(points) - 1)
        steps = np.r_[np.c_[here, here], np.c_[here, ahead]]
        room_m = _room_in(level.space, points[steps], ellipses[steps], radii_m[steps])
        at_m[here], onward_m[here] = room_m.reshape(2, -1)
        changes_level = ~np.isin(slabs[ahead], level.slabs)
        onward_m[here[changes_level & shapely.intersects_xy(level.space, points[ahead])]] = -np.inf
    tighter = np.arange(len(points) - 1) + (at_m[1:] < at_m[:-1])
    np.minimum.at(at_m, tighter, onward_m[:-1])
    return at_m - 2 * SEAM_M


def _room_in(space: shapely.Geometry, steps: Floats, ellipses: Floats, radii_m: Floats) -> Floats:
    """For each straight step, given by its two ends.

    The gap between two convex shapes, measured along any direction, is never more than their distance.
    So each wall gets the widest of three gaps: along the shortest line to it, and square to it either way.
    """
    rings = map(shapely.get_coordinates, shapely.get_rings(shapely.get_parts(space)))
    sides = np.vstack([np.stack([ring[:-1], ring[1:]], axis=1) for ring in rings])
    paths = shapely.convex_hull(shapely.linestrings(steps))  # One that goes nowhere becomes a point.
    lines = shapely.get_coordinates(shapely.shortest_line(paths[:, None], shapely.linestrings(sides)))
    shortest = (lines[1::2] - lines[::2]).reshape(len(steps), len(sides), 2)
    lengths_m = np.linalg.norm(shortest, axis=2)
    square = np.broadcast_to(to_the_left(unit(sides[:, 1] - sides[:, 0])), shortest.shape)
    ways = np.stack([np.where(lengths_m[..., None] > SEAM_M, unit(shortest), square), square, -square])
    # The indices are d for direction, s for step, w for wall, e for either end, and k for ellipse.
    variances = np.einsum("dswi,sekij,dswj->dswek", ways, ellipses, ways).max(axis=4)
    reaches_m = np.sqrt(variances.clip(0)) + radii_m[:, None]
    origin = steps[0, 0]
    fronts_m = (np.einsum("dswi,sei->dswe", ways, steps - origin) + reaches_m).max(axis=3)
    gaps_m = np.einsum("dswi,wei->dswe", ways, sides - origin).min(axis=3) - fronts_m
    depths_m = (lengths_m + reaches_m[0].max(axis=2))[np.arange(len(steps)), lengths_m.argmin(axis=1)]
    return np.where(shapely.intersects(space, paths), gaps_m.max(axis=0).min(axis=1), -depths_m)
