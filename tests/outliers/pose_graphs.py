"""A source's pose graph as claims, with every closure promoted and any sightings left out."""

from dataclasses import dataclass, replace

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind, PoseKey
from driftmap.geometry import GROUPS, Group
from driftmap.model.arrays import Floats
from driftmap.model.measurements import Closure, Noisy, Odometry, PosePrior, dimension_of
from driftmap.model.source import Source

LONGEST_PIECE = 400


@dataclass
class PoseGraph:
    group: Group
    claims: list[Claim]  # In the order of their measurements' times.
    false: set[tuple[int, ...]]  # Names.
    truth: dict[PoseKey, Floats]

    @property
    def closures(self) -> list[Claim]:
        return [claim for claim in self.claims if claim.kind is Kind.DOUBTFUL and claim.factor.anchor != MINE]


def pose_graph_of(source: Source, every_pose: bool = True) -> PoseGraph:
    """Without `every_pose`, only the ends of closures and priors are promoted, as in a fleet."""
    streams = {robot: list(source.measurements(robot)) for robot in source.robots}
    group = GROUPS[next(filter(None, (dimension_of(m) for stream in streams.values() for m in stream)))]
    timed, promoted = [], set()
    for robot, stream in streams.items():
        for m in stream:
            if isinstance(m, PosePrior | Closure):
                closure = isinstance(m, Closure)
                a, b = ((robot, m.pose), (m.peer, m.peer_pose)) if closure else (MINE, (robot, m.pose))
                kind = Kind.TRUSTED if closure and m.trusted else Kind.DOUBTFUL
                timed.append((m.t, Claim((robot, m.seq), kind, _edge(group, a, b, m.value, _root(m)))))
                promoted |= {a, b}
    for robot, stream in streams.items():
        steps = [m for m in stream if isinstance(m, Odometry)]
        timed += _paths(group, robot, steps, {(robot, m.to) for m in steps} if every_pose else promoted)
    claims = [claim for _, claim in sorted(timed, key=lambda pair: pair[0])]
    truth = source.truth()
    if truth is None:
        return PoseGraph(group, claims, set(), {})
    poses = {(robot, k): np.array(pose) for robot, own in truth.poses.items() for k, pose in own.items()}
    return PoseGraph(group, claims, {tuple(name) for name in truth.false}, poses)


def spoiled(graph: PoseGraph, share: float, seed: int, run: int = 4) -> PoseGraph:
    """With false closures between random poses, up to that share of all; half are in agreeing runs."""
    group, rng, closures = graph.group, np.random.default_rng(seed), graph.closures
    steps = {claim.factor.anchor: claim.factor for claim in graph.claims if claim.kind is Kind.PIECE}
    starts, wanted, false = list(steps), round(len(closures) * share / (1 - share)), []
    while len(false) < wanted:
        a, b = (starts[i] for i in rng.choice(len(starts), 2, replace=False))
        like = closures[rng.integers(len(closures))].factor
        value = group.retract(like.pose_values[0], rng.normal(size=group.dof))
        for _ in range(run if rng.random() < 1 / (1 + run) else 1):
            noisy = group.retract(value, np.linalg.solve(like.root, rng.normal(size=group.dof)) / 10)
            factor = replace(like, anchor=a, poses=(b,), pose_values=noisy[None])
            false.append(
                Claim((*closures[rng.integers(len(closures))].name, len(false)), Kind.DOUBTFUL, factor)
            )
            if a not in steps or b not in steps:
                break
            value = group.compose(group.between(steps[a].pose_values[0], value), steps[b].pose_values[0])
            a, b = steps[a].poses[0], steps[b].poses[0]
    return replace(graph, claims=graph.claims + false, false=graph.false | {claim.name for claim in false})


def _root(m: Noisy) -> Floats:
    return np.diag(1 / np.array(m.sigma)) if m.sigma else np.linalg.cholesky(m.information).T


def _edge(group: Group, a: PoseKey, b: PoseKey, value: Floats | list[float], root: Floats) -> Factor:
    no_points = np.empty((0, group.dim))
    return Factor(a, (b,), np.array([value]), (), no_points, root, np.zeros(group.dof))


def _paths(
    group: Group, robot: int, steps: list[Odometry], promoted: set[PoseKey]
) -> list[tuple[float, Claim]]:
    """One path for each stretch of odometry between promoted poses."""
    values, paths, first = np.array([m.value for m in steps]), [], 0
    for i, m in enumerate(steps):
        goes_on = i + 1 < len(steps) and steps[i + 1].from_ == m.to and i + 1 - first < LONGEST_PIECE
        if goes_on and (robot, m.to) not in promoted:
            continue
        value, root = values[i], _root(m)
        if i > first:
            poses = group.accumulate(values[first : i + 1])
            spreads = np.linalg.inv([_root(step) for step in steps[first : i + 1]])
            spreads = group.adjoint(group.between(poses[-1], poses)) @ spreads
            value = poses[-1]
            root = np.linalg.inv(np.linalg.cholesky((spreads @ spreads.swapaxes(1, 2)).sum(axis=0)))
        factor = _edge(group, (robot, steps[first].from_), (robot, m.to), value, root)
        paths.append((m.t, Claim((robot, m.seq), Kind.PIECE, factor)))
        first = i + 1
    return paths
