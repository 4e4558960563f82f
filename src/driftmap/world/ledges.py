"""Where a ramp leaves a drive at a slant, the drive's wall goes on under the ramp's floor, as a ledge."""

from typing import NamedTuple

import numpy as np
import shapely

from driftmap.model.arrays import Floats, Ints
from driftmap.world.legs import SNAP_M
from driftmap.world.slabs import Shapes, Slabs

_PIECE_M, _THICK_M = 0.25, 0.01


class Ledges(NamedTuple):
    """Short pieces of wall, each of which stops only what is well under its top."""

    outlines: Shapes
    tops_m: Floats


def ledges_of(level: Ints, slabs: Slabs, tree: shapely.STRtree) -> Ledges:
    """The edges of a level's slabs beyond which its floor is too high to drive on to."""
    low, high = level[shapely.STRtree(slabs.outlines[level]).query(slabs.outlines[level])]
    lowest_m = np.minimum(slabs.starts[low, 2], slabs.ends[low, 2])
    may_step = np.maximum(slabs.starts[high, 2], slabs.ends[high, 2]) - lowest_m > SNAP_M
    low, high = low[may_step], high[may_step]
    shared = shapely.intersection(shapely.boundary(slabs.outlines[low]), slabs.outlines[high])
    lines, pairs = shapely.get_parts(shared, return_index=True)
    corners, line = shapely.get_coordinates(shapely.segmentize(lines, _PIECE_M), return_index=True)
    firsts = np.flatnonzero(np.diff(line) == 0)
    edges, pairs = np.stack([corners[firsts], corners[firsts + 1]]), pairs[line[firsts]]
    feet_m, tops_m = (
        np.array([slabs.where(rows[pairs]).abreast(ends)[:, 2] for ends in edges]) for rows in (low, high)
    )
    is_step = (tops_m - feet_m).max(axis=0) > SNAP_M
    edges, feet_m, tops_m = edges[:, is_step], feet_m.min(axis=0)[is_step], tops_m.max(axis=0)[is_step]
    walls = shapely.buffer(shapely.linestrings(edges.swapaxes(0, 1)), _THICK_M, cap_style="square")
    for at, middle in enumerate(edges.mean(axis=0)):
        near = slabs.where(tree.query(walls[at]))
        walls[at] -= shapely.union_all(near.outlines[abs(near.abreast(middle)[:, 2] - feet_m[at]) <= SNAP_M])
    return Ledges(walls[~shapely.is_empty(walls)], tops_m[~shapely.is_empty(walls)])
