"""Hangs each conditional's pose on the body that holds its landmarks.

A conditional says nothing about what it is given, so it must not join bodies or tracks. It gets one link: to
its *host*, the sum or piece that holds most of its landmarks, or if those are too few, to the pin before it.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.ragged import runs, starts_of
from driftmap.gaussian.solution import Solution
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M, ASSUMED_SIGMA_RAD, Ends
from driftmap.outliers.structure.forest import firsts
from driftmap.outliers.structure.placement import Links, fitted_in_groups

ASTRAY_M = 2.0  # Far more than a body's shape is ever off between landmarks that one pose sees.


class Hung(NamedTuple):
    claims: Bools  # The conditionals that have all that they need.
    links: Links
    ends: Ints  # Their landmarks' ends,
    meant: Ints  # and for each the end that it means: that of the sum, if any, that fits and shares most.
    is_sure: Bools  # A solve has shown that, so it holds even if the two are in different bodies.


def hang(ends: Ends, conditionals: Bools, seen: Ints, brought: Bools, lent: Mapping[int, int]) -> Hung:
    """`seen` are the landmark ends of the pieces and sums, and `brought` the poses of the pieces.

    `lent` gives what some ends mean, where a solve has shown the first guess to be wrong.
    """
    problem, dim, count = ends.problem, ends.problem.group.dim, len(conditionals)
    claim, node = problem.end_claim, problem.end_node
    own = np.flatnonzero(conditionals[claim] & ends.is_point)
    wanted = np.zeros(problem.node_count, dtype=bool)
    wanted[node[own]] = True
    seen = seen[wanted[node[seen]]]
    holders = np.bincount(node[seen], minlength=problem.node_count)
    theirs = seen[np.argsort(node[seen], kind="stable")][runs(starts_of(holders), node[own])]
    mine = np.repeat(own, holders[node[own]])
    pairs, pair, shared = np.unique(
        claim[mine] * count + claim[theirs], return_inverse=True, return_counts=True
    )
    best = np.zeros(len(pairs), dtype=bool)
    gap_m = _gaps_m(ends, mine, theirs, pair)
    astray = gap_m > ASTRAY_M
    best[firsts(pairs // count, shared < dim, astray, -shared, ~problem.is_table[pairs % count], gap_m)] = (
        True
    )
    host = np.full(len(node), -1)
    host[mine[best[pair]]] = theirs[best[pair]]
    meant = np.full(len(node), -1)
    likeliest = firsts(mine, ~problem.is_table[claim[theirs]], astray[pair], -shared[pair], gap_m[pair])
    meant[mine[likeliest]] = theirs[likeliest]
    meant[list(lent)] = list(lent.values())
    hosted = np.bincount(claim[host >= 0], minlength=count) >= dim

    pins = np.flatnonzero(conditionals[claim] & ~ends.is_point)
    ready = conditionals.copy()
    ready[claim[own[holders[node[own]] == 0]]] = False
    pins, ready = pins[ready[claim[pins]]], ready & hosted
    ready[claim[pins]] = False
    there = set(np.flatnonzero(brought).tolist()) | set(problem.anchor[ready].tolist())
    for pose, pin, waiting in sorted(
        zip(*(x[pins].tolist() for x in (ends.anchor, node, claim)), strict=True)
    ):
        if pin in there:
            ready[waiting] = True
            there.add(pose)

    own, pins = own[ready[claim[own]]], pins[(ready & ~hosted)[claim[pins]]]
    fit = own[hosted[claim[own]] & (host[own] >= 0)]
    first, poses = fitted_in_groups(
        problem.group, claim[fit], ends.value[host[fit], :dim], ends.value[fit, :dim]
    )
    a, b = (
        np.append(ends.anchor[host[fit[first]]], ends.anchor[pins]),
        np.append(ends.anchor[fit[first]], node[pins]),
    )
    sigmas = np.full(len(a), ASSUMED_SIGMA_M), np.full(len(a), ASSUMED_SIGMA_RAD)
    links = Links(a, b, np.concatenate([poses, ends.value[pins]]), *sigmas)
    return Hung(ready, links, own, meant[own], np.isin(own, list(lent)))


def righted(solution: Solution) -> Floats | None:
    """Its values with every pin turned back that faces away from its landmarks, if there is one.

    A conditional has few rows, so it is also met half a turn away. A false claim can swing its pin that far.
    """
    problem, dim, values = solution.problem, solution.problem.group.dim, solution.values
    ends = problem.point_ends[problem.of_kind(Kind.CONDITIONAL)[problem.end_claim[problem.point_ends]]]
    ends = ends[solution.lineariser.used[problem.end_coordinate[ends]]]
    gaps_m = np.abs(solution.point.d[problem.end_coordinate[ends, None] + np.arange(dim)]).max(axis=1)
    if not len(astray := problem.end_claim[ends[gaps_m > ASTRAY_M]]):
        return None
    ends = ends[np.isin(problem.end_claim[ends], astray)]
    claims, believed = problem.end_claim[ends], values[problem.end_node[ends], :dim]
    first, poses = fitted_in_groups(problem.group, claims, believed, stated := problem.end_value[ends, :dim])
    counts = np.diff(first, append=len(ends))
    left_m = np.linalg.norm(problem.group.from_local(poses.repeat(counts, 0), stated) - believed, axis=1)
    pins = problem.anchor[claims[first]]
    turns = np.linalg.norm(problem.group.difference(values[pins], poses)[:, dim:], axis=1)
    is_turned = (counts >= dim) & (turns > np.pi / 2) & (np.maximum.reduceat(left_m, first) < ASTRAY_M)
    values = values.copy()
    values[pins[is_turned]] = poses[is_turned]
    return values if is_turned.any() else None


def _gaps_m(ends: Ends, mine: Ints, theirs: Ints, pair: Ints) -> Floats:
    """By pair of a conditional and a holder: the farthest apart that they put a landmark which they share."""
    group, order = ends.problem.group, np.argsort(pair, kind="stable")
    held, given = (ends.value.take(some[order], 0)[:, : group.dim] for some in (theirs, mine))
    first, poses = fitted_in_groups(group, pair[order], held, given)
    turns, shifts = (each.take(pair[order], 0) for each in (group.rotation(poses), poses[:, : group.dim]))
    gaps = times(turns, given) + shifts - held
    squares = np.einsum("ni,ni->n", gaps, gaps)
    return np.sqrt(np.maximum.reduceat(squares, first)) if len(first) else squares
