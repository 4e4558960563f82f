"""Runs every kernel once, so that processes forked afterwards share the compiled code."""

from dataclasses import replace

import numpy as np

from driftmap.geometry import GROUPS, Group
from driftmap.graph.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.graph.map_graph import MapGraph
from driftmap.graph.problem import Problem
from driftmap.graph.solution import MANY_GROUPS
from driftmap.graph.solver import solve

_POSES = 60


def warm_up() -> None:
    for group in GROUPS.values():
        graph = MapGraph(group, robot=0)
        claims = _corridor(group)
        problem, first = Problem(group, claims[:2]), np.arange(1)
        solution = solve(problem, problem.blank_values(), np.ones(2), max_steps=0)
        solution.samples(np.zeros((solution.unknowns, 1)))
        solution.cross_spread(first, first)
        solution.covariances(np.ones((MANY_GROUPS + 1, 1), dtype=np.int64))
        for batch in claims[:2], claims[2:-2], claims[-2:-1], claims[-1:]:
            for claim in batch:
                graph.add(claim)
            belief = graph.belief()
            belief.map()
            belief.shift([0], belief.covariance([0])[0])
        for claim in _troubles(claims):
            graph.add(claim)
            graph.belief()


def _corridor(group: Group) -> list[Claim]:
    """A prior, a straight path past two new landmarks a step, and a closure."""
    points, along = np.zeros((2 * _POSES + 4, group.dim)), np.eye(group.dof)[0] * 4
    points[:, 0], points[1::2, 1] = np.arange(len(points)) * 2, 4

    def factor(anchor: PoseKey, ahead: int | None, landmarks: range) -> Factor:
        poses = () if ahead is None else ((1, ahead),)
        values = group.exp(np.array([along * (pose - anchor[1]) for _, pose in poses]).reshape(-1, group.dof))
        seen = points[list(landmarks)] - along[: group.dim] * anchor[1]
        width = group.dof * len(poses) + seen.size
        return Factor(anchor, poses, values, tuple(landmarks), seen, np.eye(width) * 50, np.full(width, 0.1))

    def path(i: int) -> Claim:
        tags = range(2 * i, 2 * i + 6)
        if i % 2:
            return Claim((1, i), Kind.PATH, (factor((1, i), i + 1, tags),))
        last = factor((1, i + 1), None, tags[2:])
        rigid = np.linalg.qr(group.generators(last.landmark_values).reshape(-1, group.dof))[0]
        last = replace(last, root=rigid.T * 50, target=np.zeros(group.dof))
        return Claim((1, i), Kind.PATH, (factor((1, i), None, tags), last))

    prior = Claim((0,), Kind.TRUSTED, (factor(MINE, 0, range(0)),))
    closure = Claim((2,), Kind.DOUBTFUL, (factor((1, 2), _POSES, range(0)),))
    return [prior, *map(path, range(_POSES)), closure]


def _troubles(claims: list[Claim]) -> list[Claim]:
    """A false closure, a path that takes one landmark for another, and a closure to a lost robot."""
    (closure,), (path,) = claims[-1].factors, claims[2].factors
    false = replace(closure, poses=((1, _POSES // 2),))
    mistaken = replace(path, anchor=(2, 0), poses=((2, 1),), landmarks=(*path.landmarks[:-1], _POSES))
    lost = replace(closure, anchor=(3, 0), poses=((3, 1),))
    kinds = Kind.DOUBTFUL, Kind.PATH, Kind.PATH, Kind.DOUBTFUL
    factors = false, mistaken, lost, replace(closure, poses=((3, 1),))
    return [
        Claim((3, i), kind, (factor,)) for i, (kind, factor) in enumerate(zip(kinds, factors, strict=True))
    ]
