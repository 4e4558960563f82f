"""Which of the map's tags a vehicle can see, and where it may last have seen one."""

import heapq
from collections.abc import Iterator
from math import dist

import numpy as np
import shapely
from scipy.spatial import KDTree

from driftmap.clearance.placing import NOWHERE, place_tags
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates
from driftmap.world.walls import Walls

SIGHT_M = 15.0
_GRAZE_M = 0.001  # A line of sight may run along a wall.

View = tuple[int, ...]  # The rows of the tags in sight from one spot, nearest first.


class Sight:
    """A tag is in sight if it is near, on the same level, and no rock is in between."""

    def __init__(self, tags: Estimates, walls: Walls) -> None:
        self._walls, self._means, self._places = walls, tags.means, place_tags(tags, walls)
        self._tree = KDTree(tags.means)
        self._spaces: dict[int, shapely.Geometry] = {}

    def view_from(self, slab: int, spot: Floats) -> View:
        eye = spot[: self._means.shape[1]]
        near = self._tree.query_ball_point(eye, SIGHT_M - _GRAZE_M, return_sorted=True)
        if slab == NOWHERE or not near:
            return ()
        level = self._walls.level_of(slab)
        if level.root not in self._spaces:
            self._spaces[level.root] = level.space.buffer(_GRAZE_M, join_style="bevel")
            shapely.prepare(self._spaces[level.root])
        rows = np.array([row for row in near if self._places.slabs[row] in level.slabs], np.int64)
        rays = np.stack(np.broadcast_arrays(spot[:2], self._places.feet[rows, :2]), axis=1)
        rows = rows[shapely.covers(self._spaces[level.root], shapely.linestrings(rays))]
        return tuple(rows[np.linalg.norm(self._means[rows] - eye, axis=1).argsort(stable=True)].tolist())

    def ways_to(self, slab: int, spot: Floats) -> Iterator[tuple[View, float]]:
        """For each way through the tunnels to a blind spot: its last view of tags, and how far back it is."""
        if slab == NOWHERE:
            return
        middles, passed = self._walls.middles, set[int]()
        queue = [(dist(spot, middles[other]), other) for other in self._walls.next_to(slab)]
        heapq.heapify(queue)
        while queue:
            back_m, slab = heapq.heappop(queue)
            if slab in passed:
                continue
            passed.add(slab)
            if view := self.view_from(slab, middles[slab]):
                yield view, back_m
            else:
                for other in self._walls.next_to(slab):
                    heapq.heappush(queue, (back_m + dist(middles[slab], middles[other]), other))
