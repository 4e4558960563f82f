"""Runs every kernel once, so that processes forked afterwards share the compiled code."""

from dataclasses import replace

import numpy as np

from driftmap.gaussian import coordinates
from driftmap.gaussian.factor import MINE, Body, Claim, Factor, Kind, PoseKey
from driftmap.gaussian.table import Row, Table
from driftmap.geometry import GROUPS
from driftmap.outliers.map_graph import MapGraph

_GROUP = GROUPS[2]  # The kernels are the same in space.
_POINTS = np.column_stack([np.arange(12) * 4.0, np.arange(12) % 2 * 4.0])


def run_kernels() -> None:
    """A corridor of sums and pieces that a survey stretches; then false claims and a moved tag."""
    pieces = [Claim((1, i), Kind.PIECE, _factor((1, i), i + 1, range(i, i + 3))) for i in range(6, 10)]
    survey = _factor(MINE, None, range(11, 12))
    claims = [
        *(_sum(range(5)), _sum(range(3, 8)), *pieces),
        Claim((2,), Kind.CONDITIONAL, _factor((1, 0), None, range(2))),
        Claim((3,), Kind.DOUBTFUL, _factor(MINE, 0, range(0))),
        Claim((4,), Kind.TRUSTED, replace(survey, landmark_values=survey.landmark_values + 1.0)),
    ]
    closure = _factor((1, 0), 9, range(0))
    false = [Claim((5, i), Kind.DOUBTFUL, replace(closure, poses=((1, 7 + i),))) for i in range(2)]
    moved = [_sum(range(2, 7), moved_m=0.3), Claim((6,), Kind.AMENDMENT, table=claims[0].table)]
    graph = MapGraph(_GROUP)
    for batch in claims[:-1], claims[:-1] + false, claims[:-1] + moved, claims + false:
        belief = graph.belief({claim.name: claim for claim in batch})
        belief.covariance([0])
        belief.map()
        belief.covariance([0])


def _factor(anchor: PoseKey, ahead: int | None, landmarks: range) -> Factor:
    poses = () if ahead is None else ((1, ahead),)
    values = np.array([[4.0 * (pose - anchor[1]), 0, 0] for _, pose in poses]).reshape(-1, 3)
    seen = _POINTS[list(landmarks)] - [4.0 * anchor[1], 0]
    width = values.size + seen.size
    return Factor(anchor, poses, values, tuple(landmarks), seen, np.eye(width) * 50, np.full(width, 0.1))


def _sum(landmarks: range, moved_m: float = 0.0) -> Claim:
    lengths = [(Row.LENGTH, tag, tag + 1, 0, 0) for tag in landmarks[:-1]]
    rows = np.array(lengths + [(Row.ANGLE, tag, tag - 1, tag + 1, 0) for tag in landmarks[1:-1]])
    body, each = Body(np.array(landmarks), _POINTS[list(landmarks)]), np.arange(len(rows))
    body.points[2, 0] += moved_m
    nominal = coordinates.values(rows, body.landmarks, body.points)
    table = Table(rows, nominal, np.ones(len(rows)), np.column_stack([each, each]), np.full(len(rows), 1e4))
    return Claim((0, landmarks[0]), Kind.SUM, table=table, body=body)
