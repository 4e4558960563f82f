"""Runs every kernel once, so that processes forked afterwards share the compiled code."""

import numpy as np

from driftmap.geometry import GROUPS, Group
from driftmap.graph.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.graph.map_graph import MapGraph

_POSES = 120  # Enough to need an ordering, and the selected inverse for gaps between landmarks.


def warm_up() -> None:
    for group in GROUPS.values():
        graph = MapGraph(group, robot=0)
        claims = _corridor(group)
        for batch in claims[:2], claims[2:-1], claims[-1:]:
            for claim in batch:
                graph.add(claim)
            belief = graph.belief()
            belief.map()
            belief.shift([0], belief.covariance([0])[0])


def _corridor(group: Group) -> list[Claim]:
    """A prior, a straight path past one landmark a step, and a closure."""
    points = np.zeros((_POSES + 4, group.dim))
    points[:, 0], points[:, 1] = np.arange(len(points)), np.arange(len(points)) % 2

    def factor(anchor: PoseKey, pose: int, landmarks: tuple[int, ...]) -> Factor:
        width, along = group.dof + group.dim * len(landmarks), np.eye(group.dof)[0]
        ahead = group.exp(along * (pose - anchor[1]))[None]
        seen = points[list(landmarks)] - along[: group.dim] * anchor[1]
        return Factor(anchor, ((1, pose),), ahead, landmarks, seen, np.eye(width) * 50, np.full(width, 0.1))

    paths = [
        Claim((1, i), Kind.PATH, (factor((1, i), i + 1, tuple(range(i, i + 4))),)) for i in range(_POSES)
    ]
    prior = Claim((0,), Kind.TRUSTED, (factor(MINE, 0, ()),))
    return [prior, *paths, Claim((2,), Kind.DOUBTFUL, (factor((1, 0), _POSES, ()),))]
