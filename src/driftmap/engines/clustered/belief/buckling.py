"""The robot's own raw pieces that the map has bent further than their third order holds.

Surveys that strain a wrong tag size can buckle a tunnel, and push a tag a metre aside from the path beside
it. No trial foresees where. So its owner expands such a piece again, at the shape that its belief gives it,
a few times at most. journal/strained-ground.md has the figures.
"""

from collections.abc import Iterable, Mapping

import numpy as np

from driftmap.gaussian.factor import Claim
from driftmap.gaussian.message import with_up
from driftmap.gaussian.ragged import ints
from driftmap.geometry import Group
from driftmap.model.arrays import Floats
from driftmap.outliers.belief import Belief

_MOST_MOVE = 0.1  # Of a tag's range. There a piece leaves means 1 mm off, which grows with the cube.


def buckled(
    group: Group, robot: int, claims: Iterable[Claim], belief: Belief
) -> dict[tuple[int, int], Floats]:
    """By the ids of their first and last poses: their shapes, as seen from the first."""
    found = {}
    for claim in claims:
        if not ((x := claim.factor) and x.cubic is not None and x.poses and x.anchor[0] == robot):
            continue
        tags, frame = ints(x.landmarks), belief.frame_of(x.anchor)
        if frame and belief.disputed.isdisjoint(x.landmarks) and belief.holds_in(tags, frame).all():
            points = group.to_local(belief.poses([x.anchor])[0], belief.landmarks(tags, frame))
            moves_m = np.linalg.norm(points - x.landmark_values, axis=1)
            if (moves_m > _MOST_MOVE * np.linalg.norm(x.landmark_values, axis=1)).any():
                found[x.anchor[1], x.poses[0][1]] = with_up(np.ascontiguousarray(points), x.up)
    return found


def has_buckled_anew(now: Mapping[tuple[int, int], Floats], before: Mapping[tuple[int, int], Floats]) -> bool:
    return any(x not in before or not np.array_equal(now[x].round(1), before[x].round(1)) for x in now)
