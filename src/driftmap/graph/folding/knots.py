"""Which poses can be folded away, and with which factors."""

from collections.abc import Iterator, Set
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from driftmap.graph.factor import Kind
from driftmap.graph.problem import Problem
from driftmap.graph.ragged import ints
from driftmap.model.arrays import Bools, Floats, Ints

MOST_POSES = 8  # A longer stretch without landmarks is too floppy for one chart.
HUB_SPREAD_M = 1.0


class Knot(NamedTuple):
    poses: list[int]  # Nodes.
    factors: list[int]


def find_knots(problem: Problem, settled: Bools, pinned: Bools) -> Iterator[Knot]:
    """The knots made only of settled claims and of nodes that aren't pinned."""
    count, paths = problem.pose_count, problem.of_kind(Kind.PATH)
    usable = (settled & (paths | problem.of_kind(Kind.PULL)))[problem.claim_of] & ~problem.polar
    usable[problem.term_factor[pinned[problem.term_node]]] = False
    terms = np.flatnonzero(problem.term_node < count)
    poses = np.concatenate([problem.anchor, problem.term_node[terms]])
    factors = np.concatenate([np.arange(len(usable)), problem.term_factor[terms]])
    # The end of a path would only be unfolded again when the next piece comes.
    stays = pinned[:count] | (np.bincount(poses, paths[problem.claim_of[factors]], count) < 2)
    stays[poses[~usable[factors]]] = True

    joins = coo_matrix((np.ones(len(poses)), (problem.anchor[factors], poses)), shape=(count, count))
    knot_of = connected_components(joins, directed=False)[1]
    ready = (np.bincount(knot_of, stays) == 0) & (np.bincount(knot_of) <= MOST_POSES)
    yield from map(Knot, _members(knot_of, ready), _members(knot_of[problem.anchor], ready))


def _members(knot_of: Ints, ready: Bools) -> list[list[int]]:
    members: dict[int, list[int]] = {knot: [] for knot in np.flatnonzero(ready).tolist()}
    chosen = np.flatnonzero(ready[knot_of])
    for member, knot in zip(chosen.tolist(), knot_of[chosen].tolist(), strict=True):
        members[knot].append(member)
    return list(members.values())


def choose_hub(problem: Problem, values: Floats, landmarks: Set[int]) -> tuple[int, ...] | None:
    """Central landmarks that fix a frame between them, so that knots which hold them are one rigid body."""
    dim, ids = problem.group.dim, ints(sorted(landmarks))
    if len(ids) < dim:
        return None
    points = values[problem.nodes(ids.tolist()), :dim]
    order = np.argsort(((points - points.mean(axis=0)) ** 2).sum(axis=1))
    hub, offsets = [order[0]], points[order] - points[order[0]]
    for _ in range(dim - 1):
        lengths = np.linalg.norm(offsets, axis=1)
        pick = np.argmax(lengths >= HUB_SPREAD_M)
        if lengths[pick] < HUB_SPREAD_M:
            return None
        hub.append(order[pick])
        offsets = offsets - np.outer(offsets @ offsets[pick], offsets[pick]) / lengths[pick] ** 2
    return tuple(ids[hub].tolist())
