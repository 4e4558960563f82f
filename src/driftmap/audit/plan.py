"""The first pass of a streamed solve: which variables it keeps, and which of them it solves for directly."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

import numpy as np

from driftmap.audit.condense import Sketch
from driftmap.audit.problem import MINE, UNKNOWN, Factors, Problem, Variables, factors_of
from driftmap.audit.tables import TO_PEERS, Kind, Table
from driftmap.audit.ties import Skeleton
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints

# Up to this much `_direct_work`, all closures are factorised and every covariance is exact. It is about
# 220,000 closures among 7,500 landmarks, or 33,000 among 400.
DIRECT_WORK = 2e8
_FEWEST_PLACES = 250
_NO_IDS = np.empty(0, dtype=np.int64)


@dataclass(frozen=True)
class Plan:
    direct: Problem  # Over the kept poses and the landmarks: the surveys, and the closures to factorise.
    iterated: list[Factors]  # The other closures.
    skeleton: Skeleton
    shared: Bools  # By variable.
    outer: dict[int, Ints]  # By robot: its kept poses and then its landmarks, as variables.
    sights: dict[int, Ints]  # By robot: pairs of the first pose of a body and a landmark that it sees.
    rows: int
    pose_count: int


def plan_of(
    tables: Mapping[Kind, Table],
    centre: Floats,
    wanted: Mapping[int, Ints],
    sketches_of: Callable[[Callable[[int], Ints]], Mapping[int, Sketch]],
    direct_work: float,
) -> Plan:
    """`sketches_of` sketches every robot, given the pose ids that each should keep."""
    links = [tables[kind] for kind in TO_PEERS if kind in tables]

    def to_keep(robot: int) -> Ints:
        ends = [
            ids[owners == robot] for t in links for owners, ids in ((t.robot, t.pose), (t.peer, t.target))
        ]
        return np.concatenate([wanted.get(robot, _NO_IDS), *ends])

    sketches = sketches_of(to_keep)
    variables = _variables(sketches, tables)
    between = [
        factors_of(kind, table, variables, centre) for kind, table in tables.items() if kind is not Kind.PRIOR
    ]
    between = [factors.where(factors.b != UNKNOWN) for factors in between]
    whole = Problem(GROUPS[len(centre)], variables, between, centre)
    own, sights = _own_skeleton(sketches, variables)
    surveyed = _with(own, replace(whole, factors=[f for f in between if f.kind is Kind.SURVEY]))
    loose = np.concatenate([[False], *(sketches[robot].loose for robot in variables.pose_ids)])
    loose |= _direct_work(sum(map(len, links)), len(variables.landmark_ids)) <= direct_work
    direct, iterated = _split(between, surveyed.clusters(len(centre)), loose)
    shared = np.arange(len(variables)) >= variables.first_landmark
    shared[np.concatenate([own.edges[:, 0], *(f.a for f in direct), *(f.b for f in direct)])] = True
    outer = {
        robot: np.r_[variables.poses(robot, s.kept), variables.landmarks(np.unique(s.sights[:, 1]))]
        for robot, s in sketches.items()
    }
    rows, pose_count = (
        whole.rows() + sum(s.rows for s in sketches.values()),
        sum(s.pose_count for s in sketches.values()),
    )
    return Plan(
        replace(whole, factors=direct), iterated, _with(own, whole), shared, outer, sights, rows, pose_count
    )


def _direct_work(closures: int, landmarks: int) -> float:
    """Closures tie together the passes through a place, so a column's length grows with their density."""
    return closures * (closures / max(landmarks, _FEWEST_PLACES)) ** 2


def _variables(sketches: Mapping[int, Sketch], tables: Mapping[Kind, Table]) -> Variables:
    surveyed = tables[Kind.SURVEY].target if Kind.SURVEY in tables else _NO_IDS
    landmarks = np.unique(np.concatenate([surveyed, *(s.sights[:, 1] for s in sketches.values())]))
    counts = {robot: s.pose_count for robot, s in sketches.items()}
    return Variables({robot: s.kept for robot, s in sketches.items()}, landmarks, counts)


def _own_skeleton(sketches: Mapping[int, Sketch], variables: Variables) -> tuple[Skeleton, dict[int, Ints]]:
    """What the robots' own measurements join, and its sights by robot. Edges start at a body's first pose."""
    edges, sights = [_NO_IDS.reshape(0, 2)], {}
    for robot, s in sketches.items():
        poses = np.r_[variables.poses(robot, s.kept), MINE]
        edges.append(np.column_stack([poses[s.bodies], poses[:-1]]))
        sights[robot] = np.column_stack([poses[s.sights[:, 0]], variables.landmarks(s.sights[:, 1])])
    every_sight = np.concatenate([_NO_IDS.reshape(0, 2), *sights.values()])
    return Skeleton(variables.first_landmark, len(variables), np.concatenate(edges), every_sight), sights


def _with(skeleton: Skeleton, problem: Problem) -> Skeleton:
    more = Skeleton.of(problem)
    return replace(
        skeleton, edges=np.r_[skeleton.edges, more.edges], sights=np.r_[skeleton.sights, more.sights]
    )


def _split(between: list[Factors], clusters: Ints, loose: Bools) -> tuple[list[Factors], list[Factors]]:
    """A closure is iterated on only if the rest already holds its ends together, rigidly and tightly."""
    direct, iterated = [], []
    for f in between:
        if f.kind is Kind.SURVEY:
            direct.append(f)
            continue
        needed = loose[f.a] | loose[f.b] | (clusters[f.a] != clusters[f.b])
        direct.append(f.where(needed))
        iterated.append(f.where(~needed))
    return [f for f in direct if len(f)], [f for f in iterated if len(f)]
