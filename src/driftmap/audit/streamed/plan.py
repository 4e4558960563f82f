"""The first pass of a streamed solve: which variables it keeps, and which of them it solves for directly."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace

import numpy as np

from driftmap.audit.solving.problem import MINE, UNKNOWN, Factors, Problem, Variables, factors_of, rows_by
from driftmap.audit.solving.solution import SAMPLED_POSES
from driftmap.audit.solving.ties import Skeleton
from driftmap.audit.solving.tilts import NO_PLUMBS, Plumbs
from driftmap.audit.streamed.condense import Sketch
from driftmap.audit.tables import MINE_POSE, TO_PEERS, Kind, Table
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints

_LEAST_DENSITY = 100  # Even a sparse closure brings two poses from the desks into the one central system.
_NO_IDS = np.empty(0, dtype=np.int64)


@dataclass(frozen=True)
class Wanted:
    """The poses that a solve is to give."""

    kept: dict[int, Ints]  # Ids by robot.
    shared: frozenset[tuple[int, int]]  # Those of them that any answer or query may name, as (robot, id).

    def covers(self, other: "Wanted") -> bool:
        return self.shared >= other.shared and all(
            np.isin(ids, self.kept.get(robot, _NO_IDS)).all() for robot, ids in other.kept.items()
        )


@dataclass(frozen=True)
class Plan:
    direct: Problem  # Over the kept poses and the landmarks: the surveys, and the closures to factorise.
    iterated: list[Factors]  # The other closures,
    ends: Ints  # and the variables that they join.
    is_shared: Bools
    shared: Ints
    posts: Ints  # The shared poses that every desk is told of: the mine, those wanted, and a sample.
    top: Problem  # The same as `direct`, over the shared variables alone, which the next two also count.
    skeleton: Skeleton
    plumbs: Plumbs
    bodies: Ints  # For each kept pose, the first of its body.
    outer: dict[int, Ints]  # By robot: its kept poses and then its landmarks, as variables.
    sights: dict[int, Ints]  # By robot: pairs of the first pose of a body and a landmark that it sees.
    rows: int
    pose_count: int
    unmade: Ints  # The variables of the poses that only closures name.

    def top_of(self, variables: Ints) -> Ints:
        return np.searchsorted(self.shared, variables)


def plan_of(
    tables: Mapping[Kind, Table],
    centre: Floats,
    wanted: Wanted,
    sketches_of: Callable[[Callable[[int], Ints]], Mapping[int, Sketch]],
    direct_work: float,
) -> Plan:
    """`sketches_of` sketches every robot, given the pose ids that each should keep."""
    links = [tables[kind] for kind in (*TO_PEERS, Kind.ROTATION) if kind in tables]
    named = named_by_links(links)
    sketches = sketches_of(lambda robot: np.r_[wanted.kept.get(robot, _NO_IDS), named.get(robot, _NO_IDS)])
    variables = _variables(sketches, tables)
    between = [factors_of(k, table, variables, centre) for k, table in tables.items() if k is not Kind.PRIOR]
    whole = Problem(GROUPS[len(centre)], variables, [f.where(f.b != UNKNOWN) for f in between], centre)
    del between
    bodies, sights = _own_ties(sketches, variables)
    every_sight = np.concatenate([_NO_IDS.reshape(0, 2), *sights.values()])
    is_shared = np.arange(len(variables)) >= variables.first_landmark
    is_shared[bodies] = True
    surveyed = replace(whole, factors=[f for f in whole.factors if f.kind is Kind.SURVEY])
    clusters = _top(surveyed, is_shared, bodies, every_sight)[1].clusters(len(centre))
    loose = np.concatenate([[False], *(sketches[robot].loose for robot in variables.pose_ids)])
    loose |= work_to_factorise(sum(map(len, links)), len(variables.landmark_ids)) <= direct_work
    factorised, iterated = _split(whole.factors, clusters[(np.cumsum(is_shared) - 1)[bodies]], loose)
    direct, posts = replace(whole, factors=factorised), _posts(variables, wanted.shared)
    is_shared[posts] = True
    is_shared |= _joined(factorised, len(variables))
    top, skeleton = _top(direct, is_shared, bodies, every_sight)
    own = (s.plumbs._replace(poses=variables.first_pose[r] + s.plumbs.poses) for r, s in sketches.items())
    plumbs = Plumbs(*map(np.concatenate, zip(NO_PLUMBS, *own, strict=True)))
    return Plan(
        direct,
        iterated,
        np.flatnonzero(_joined(iterated, len(variables))),
        is_shared,
        np.flatnonzero(is_shared),
        posts,
        top,
        replace(skeleton, plumbs=plumbs._replace(poses=(np.cumsum(is_shared) - 1)[plumbs.poses])),
        plumbs=plumbs,
        bodies=(np.cumsum(is_shared) - 1)[bodies],
        outer={
            robot: np.r_[variables.poses(robot, s.kept), variables.landmarks(np.unique(s.sights[:, 1]))]
            for robot, s in sketches.items()
        },
        sights=sights,
        rows=whole.rows() + sum(s.rows for s in sketches.values()),
        pose_count=sum(s.pose_count + len(s.unmade) for s in sketches.values()),
        unmade=np.concatenate([_NO_IDS, *(variables.poses(r, s.unmade) for r, s in sketches.items())]),
    )


def named_by_links(links: Collection[Table]) -> dict[int, Ints]:
    """By robot, the ids of its poses at either end of these closures or peer sightings."""
    owners = np.concatenate([_NO_IDS, *(column for t in links for column in (t.robot, t.peer))])
    ids = np.concatenate([_NO_IDS, *(column for t in links for column in (t.pose, t.target))])
    return {robot: ids[rows][ids[rows] != MINE_POSE] for robot, rows in rows_by(owners)}


def work_to_factorise(closures: int, landmarks: int) -> float:
    """Closures tie together the passes through a place, so a column's length grows with their density."""
    return closures * max(closures / max(landmarks, 1), _LEAST_DENSITY) ** 2


def _variables(sketches: Mapping[int, Sketch], tables: Mapping[Kind, Table]) -> Variables:
    surveyed = tables[Kind.SURVEY].target if Kind.SURVEY in tables else _NO_IDS
    landmarks = np.unique(np.concatenate([surveyed, *(s.sights[:, 1] for s in sketches.values())]))
    counts = {robot: s.pose_count for robot, s in sketches.items()}
    return Variables({robot: s.kept for robot, s in sketches.items()}, landmarks, counts)


def _own_ties(sketches: Mapping[int, Sketch], variables: Variables) -> tuple[Ints, dict[int, Ints]]:
    """What the robots' own measurements join: the first pose of each pose's body, and the sights by robot."""
    bodies, sights = [np.array([MINE])], {}
    for robot, first in variables.first_pose.items():
        s = sketches[robot]
        poses = np.r_[first + np.arange(len(s.kept)), MINE]
        bodies.append(poses[s.bodies])
        sights[robot] = np.column_stack([poses[s.sights[:, 0]], variables.landmarks(s.sights[:, 1])])
    return np.concatenate(bodies), sights


def _top(problem: Problem, is_shared: Bools, bodies: Ints, sights: Ints) -> tuple[Problem, Skeleton]:
    """The problem over the shared variables alone, and all that it and the robots' own measurements join."""
    shared, number = np.flatnonzero(is_shared), np.cumsum(is_shared) - 1
    factors = [replace(f, a=number[f.a], b=number[f.b]) for f in problem.factors]
    top = replace(problem, variables=problem.variables.among(shared), factors=factors)
    skeleton, poses = Skeleton.of(top), shared[: top.variables.first_landmark]
    edges = np.column_stack([number[bodies[poses]], number[poses]])
    return top, replace(
        skeleton, edges=np.r_[skeleton.edges, edges], sights=np.r_[skeleton.sights, number[sights]]
    )


def _posts(variables: Variables, named: Collection[tuple[int, int]]) -> Ints:
    found = variables.poses_of_many(*np.array(list(named), dtype=np.int64).reshape(-1, 2).T)
    stride = max(variables.first_landmark // SAMPLED_POSES, 8)
    return np.union1d(found[found != UNKNOWN], np.arange(MINE, variables.first_landmark, stride))


def _joined(factors: list[Factors], count: int) -> Bools:
    joined = np.zeros(count, dtype=bool)
    for f in factors:
        joined[f.a] = joined[f.b] = True
    return joined


def _split(between: list[Factors], clusters: Ints, loose: Bools) -> tuple[list[Factors], list[Factors]]:
    """A closure is iterated on only if the rest already holds its ends together, rigidly and tightly."""
    direct, iterated = [], []
    for f in between:
        if f.kind in (Kind.SURVEY, Kind.ROTATION):
            direct.append(f)
            continue
        needed = loose[f.a] | loose[f.b] | (clusters[f.a] != clusters[f.b])
        direct.append(f.where(needed))
        iterated.append(f.where(~needed))
    return [f for f in direct if len(f)], [f for f in iterated if len(f)]
