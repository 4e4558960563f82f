"""Asks for clearances as a client would, on straight legs between a robot's own poses."""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise

import numpy as np

from driftmap.audit.observed import Leg
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.errors import InputError

CONFIDENCE = 0.95
_LEGS, _SHORTEST_M, _LONGEST_M = 8, 0.5, 100.0
_WIDTH_M, _ASIDE_M, _RADIUS_M, _BEYOND_M = 12.0, 1.0, 1.5, 20.0


def legs_of(snapshot: Snapshot) -> Iterator[Leg]:
    poses, tags = snapshot.poses, snapshot.landmarks
    places = poses.means[[frame == MINE_FRAME for frame in poses.frames], : tags.means.shape[1]]
    if not (len(places) and len(tags.ids) and np.isfinite(tags.means.sum() + tags.covariances.sum())):
        return
    for start, end in pairwise(places[np.linspace(0, len(places) - 1, _LEGS + 1).astype(np.int64)]):
        if np.linalg.norm((end - start)[:2]) > _SHORTEST_M:
            yield _leg(start, end, tags)


def _leg(start: Floats, end: Floats, tags: Estimates) -> Leg:
    # These bring Shapely, and robots are forked from a process that imports this module.
    from driftmap.clearance import clearance_of
    from driftmap.clearance.placing import OVERBREAK_M
    from driftmap.world.walls import Walls

    length_m = float(np.linalg.norm((end - start)[:2]))
    way, length_m = (end - start) / length_m, min(length_m, _LONGEST_M)
    across = np.array([-way[1], way[0], 0.0])[: len(way)]
    line = start + _ASIDE_M * across + np.outer([-_BEYOND_M, length_m + _BEYOND_M], way)
    walls = Walls([np.pad(line, [(0, 0), (0, 3 - len(way))])], [_WIDTH_M])
    inside = tags.where(np.abs((tags.means - line[0]) @ across) <= _WIDTH_M / 2 + OVERBREAK_M)
    leg = partial(Leg, across[:2], _ASIDE_M, _WIDTH_M / 2 - _RADIUS_M, CONFIDENCE)
    ends = np.array([start, start + length_m * way])
    try:
        given = clearance_of(ends, walls, inside, lambda _: 0.0, CONFIDENCE, _RADIUS_M)
    except InputError as error:
        return leg(ends, np.full(2, -1), np.full(2, -np.inf), str(error))
    return leg(given.points, given.tags, given.clearances_m)
