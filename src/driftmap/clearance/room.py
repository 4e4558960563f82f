"""How much room is left between the walls and everywhere that a vehicle may be."""

import numpy as np
import shapely

from driftmap.clearance.placing import BELOW_M, NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.world.slabs import SEAM_M, to_the_left, unit
from driftmap.world.walls import Level, Walls


def room_along(wheels: Floats, slabs: Ints, ellipses: Floats, radii_m: Floats, walls: Walls) -> Floats:
    """For each point of a route. It is negative in the rock, and minus infinity on no floor.

    The vehicle is within its radius of one of its point's `ellipses`, (points, any, 2, 2), each the matrix E
    of xᵀ E⁻¹ x ≤ 1. Where there is less room between two points than at either, the tighter one gets that.
    """
    points, heights_m = wheels[:, :2], wheels[:, 2]
    at_m, onward_m = np.full((2, len(points)), -np.inf)
    roots = [NOWHERE if slab == NOWHERE else walls.level_of(slab).root for slab in slabs.tolist()]
    for here in np.split(np.arange(len(points)), np.flatnonzero(np.diff(roots)) + 1):
        if (slab := int(slabs[here[0]])) == NOWHERE:
            continue
        level, ahead = walls.level_of(slab), np.minimum(here + 1, len(points) - 1)
        steps = np.r_[np.c_[here, here], np.c_[here, ahead]]
        room_m = _room_on(level, heights_m[steps].min(axis=1), points[steps], ellipses[steps], radii_m[steps])
        at_m[here], onward_m[here] = room_m.reshape(2, -1)
        changes_level = ~np.isin(slabs[ahead], list(level.slabs))
        onward_m[here[changes_level & shapely.intersects_xy(level.space, points[ahead])]] = -np.inf
    tighter = np.arange(len(points) - 1) + (at_m[1:] < at_m[:-1])
    np.minimum.at(at_m, tighter, onward_m[:-1])
    return at_m - 2 * SEAM_M


def _room_on(level: Level, heights_m: Floats, steps: Floats, ellipses: Floats, radii_m: Floats) -> Floats:
    """Among the level's walls, and the ledges that are too high for each step."""
    stops, room_m = level.ledges.tops_m > heights_m[:, None] + BELOW_M, np.empty(len(steps))
    for count in np.unique(counts := stops.sum(axis=1)):
        space, some = level.space, counts == count
        if count:
            space -= shapely.union_all(level.ledges.outlines[stops[some][0]])
        room_m[some] = _room_in(space, steps[some], ellipses[some], radii_m[some])
    return room_m


def _room_in(space: shapely.Geometry, steps: Floats, ellipses: Floats, radii_m: Floats) -> Floats:
    """For each straight step, given by its two ends."""
    rings = map(shapely.get_coordinates, shapely.get_rings(shapely.get_parts(space)))
    sides = np.vstack([np.stack([ring[:-1], ring[1:]], axis=1) for ring in rings])
    tree = shapely.STRtree(shapely.linestrings(sides))
    paths = shapely.convex_hull(shapely.linestrings(steps))  # One that goes nowhere becomes a point.
    is_open = shapely.intersects(space, paths)
    # A wall that is further than the nearest may be tighter, if the error points at it.
    further_m = is_open * np.sqrt(np.linalg.trace(ellipses).max(axis=(1, 2)).clip(0)) + SEAM_M
    step, side = tree.query(paths, "dwithin", shapely.distance(paths, space.boundary) + further_m)
    lines = shapely.get_coordinates(shapely.shortest_line(paths[step], tree.geometries[side]))
    shortest = lines[1::2] - lines[::2]
    lengths_m = np.linalg.norm(shortest, axis=1)

    def reaches_m(ways: Floats) -> Floats:
        """Of the vehicle, from either end of its step."""
        variances = np.einsum("ni,nekij,nj->nek", ways, ellipses[step], ways).max(axis=2)
        return np.sqrt(variances.clip(0)) + radii_m[step]

    def gaps_m(ways: Floats) -> Floats:
        """Between two convex shapes, the gap along any direction is never more than their distance."""
        ahead_m = np.vecdot(sides[side, None] - steps[step, :, None], ways[:, None, None]).min(axis=2)
        return (ahead_m - reaches_m(ways)).min(axis=1)

    square = to_the_left(unit(sides[side, 1] - sides[side, 0]))
    straight = np.where(lengths_m[:, None] > SEAM_M, unit(shortest), square)
    widest_m = np.max([gaps_m(straight), gaps_m(square), gaps_m(-square)], axis=0)
    depths_m, room_m = lengths_m + reaches_m(straight).max(axis=1), np.full(len(steps), np.inf)
    np.minimum.at(room_m, step, np.where(is_open[step], widest_m, -depths_m))
    return room_m
