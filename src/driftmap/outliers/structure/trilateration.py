"""Places the landmarks that only rough sightings hold, such as ranges with a dummy bearing.

One such sighting puts a landmark anywhere on an arc or a ray, and a solve that starts from there finds the
nearest minimum. So the best place is searched for, and a few sightings that agree with it hold it there.
From a straight path, ranges alone can't tell a place from its mirror image, so error bars must cover both.
"""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.gaussian.solution import Solution
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M, Ends

_ROUGH = 0.25  # A sighting's sigma over its range.
_MOST_SIGHTINGS, _HOLDING = 48, 6  # That take part in the search, and that hold the outcome.
_STEPS, _LONGEST_STEP = 15, 0.5  # The second is in ranges.
_STARTS_M = 2.0, 8.0
RIVAL_ALARM = 1e-13  # The search goes by odometry alone, whose drift may favour either side.
APART_M = 0.5


class Spots(NamedTuple):
    """The places that fit a landmark's sightings about equally, as seen from the anchor of one of them."""

    end: int
    points: Floats

    def others(self, ends: Ends, values: Floats) -> list[tuple[int, Floats, float]]:
        """At those values: the landmark's node, each place where it is not, and a sigma."""
        group, node = ends.problem.group, int(ends.problem.end_node[self.end])
        points = group.from_local(values[ends.anchor[self.end]], self.points)
        gaps = np.linalg.norm(points - values[node, : group.dim], axis=1)
        return [(node, point, ASSUMED_SIGMA_M) for point in points[gaps > APART_M]]


def trilaterated(
    ends: Ends, leaders: Ints, singles: Ints, node: Ints, body: Ints, poses: Floats
) -> tuple[Ints, list[Spots]]:
    """The leaders, with others in place of each rough one. It moves the values of their landmark's ends."""
    problem, group = ends.problem, ends.problem.group
    is_polar = problem.polar[problem.end_claim] & ends.is_point
    rough = leaders[is_polar[leaders] & is_rough(ends, leaders)]
    if not len(rough):
        return leaders, []
    seen = singles[is_polar[singles] & np.isin(node[singles], node[rough])]
    priors, others = singles[ends.rigid[singles] & (ends.anchor[singles] == 0)], seen
    placings = group.compose(ends.value[priors], group.inverse(poses[node[priors]]))
    mine_from = dict(zip(body[node[priors]].tolist(), placings, strict=True))
    others = others[
        np.isin(body[ends.anchor[others]], [*mine_from]) & np.isin(body[node[others]], [*mine_from])
    ]
    others = others[body[ends.anchor[others]] != body[node[others]]]
    seen, holding = seen[body[ends.anchor[seen]] == body[node[seen]]], [leaders[:0]]
    spots = []
    for track in (seen[alike] for alike in batches(node[seen]) if len(alike) > group.dim):
        some = spread(track, _MOST_SIGHTINGS)
        points, misfits = _searched(ends, some, poses)
        if len(points) > 1 and len(theirs := others[node[others] == node[track[0]]]):
            anchors = ends.anchor[theirs := spread(theirs, _MOST_SIGHTINGS)]
            views = group.compose(np.array([mine_from[x] for x in body[anchors].tolist()]), poses[anchors])
            points = _by_fit(ends, theirs, group.between(mine_from[body[node[track[0]]]], views), points)
        if (
            len(agreeing := some[misfits <= np.maximum(np.median(misfits), gate(group.dim, 0.05))])
            > group.dim
        ):
            ends.value[track, : group.dim] = group.to_local(poses[ends.anchor[track]], points[0])
            holding.append(spread(agreeing, _HOLDING))
            if len(points) > 1:
                end = int(some[len(some) // 2])
                spots.append(Spots(end, group.to_local(poses[ends.anchor[end]], points)))
    held = np.concatenate(holding)
    return np.append(leaders[~np.isin(node[leaders], node[held])], held), spots


def agreed_spot(ends: Ends, seen: Ints, poses: Floats) -> tuple[Floats, Ints]:
    """The place that fits those rough sightings best, and some that agree on it, if most do.

    Any few arcs cross somewhere, so as many as it takes to fix a point don't count.
    """
    dim, some = ends.problem.group.dim, spread(seen, _MOST_SIGHTINGS)
    points, misfits = _searched(ends, some, poses)
    agreeing = some[misfits < gate(dim, 0.05)]
    return points[0], agreeing[dim:] if 2 * len(agreeing[dim:]) > len(some[dim:]) else some[:0]


def _searched(ends: Ends, seen: Ints, poses: Floats) -> tuple[Floats, Floats]:
    problem, group = ends.problem, ends.problem.group
    factors = (problem.claims[claim].factor for claim in problem.end_claim[seen].tolist())
    roots = np.array([factor.root for factor in factors if factor])
    return _best(group, poses[ends.anchor[seen]], problem.end_value[seen, : group.dim], roots)


def _by_fit(ends: Ends, seen: Ints, poses: Floats, points: Floats) -> Floats:
    """Places that one path can't tell apart, best first by the sightings of others that priors place."""
    problem, dim = ends.problem, ends.problem.group.dim
    ranges_m = np.linalg.norm(points[:, None] - poses[:, :dim], axis=2)
    misfits = ((ranges_m - problem.end_value[seen, 0]) / ASSUMED_SIGMA_M) ** 2
    return points[robust_costs(misfits, dim).argsort(kind="stable")]


def is_rough(ends: Ends, seen: Ints) -> Bools:
    """Which of those polar sightings give no point."""
    is_sharp = ends.sigma_m[seen] < _ROUGH * ends.problem.end_value[seen, 0]
    return ~(is_sharp & ends.whole[ends.problem.end_claim[seen]])


def rough_ends(solution: Solution) -> dict[int, Ints]:
    """By node, for each landmark that only rough sightings hold: those."""
    problem = solution.problem
    holds = solution.inside[problem.end_claim] & ~problem.borrowed & (problem.end_node >= problem.pose_count)
    is_polar, is_held = problem.polar[problem.end_claim], np.zeros(problem.node_count, dtype=bool)
    is_held[problem.end_node[holds & ~is_polar]] = True
    if len(ends := np.flatnonzero(holds & ~is_held[problem.end_node])):
        is_held[problem.end_node[ends[~is_rough(Ends.of(problem), ends)]]] = True
    nodes = problem.end_node[ends := ends[~is_held[problem.end_node[ends]]]]
    return {int(nodes[alike[0]]): ends[alike] for alike in batches(nodes)}


def robust_costs(misfits: Floats, dim: int) -> Floats:
    """Of each row of χ²."""
    return gate(dim) * np.log1p(misfits / gate(dim)).sum(axis=1)


def spread(ends: Ints, count: int) -> Ints:
    return ends[np.unique(np.linspace(0, len(ends) - 1, count).round().astype(np.int64))]


def _best(group: Group, poses: Floats, values: Floats, roots: Floats) -> tuple[Floats, Floats]:
    """The point of least robust cost and then its rivals, and each sighting's χ² at the first."""
    dim, middle = group.dim, len(poses) // 2
    corners = np.stack(np.meshgrid(*[[-1.0, 0.01, 1.0]] * dim), axis=-1).reshape(-1, dim)
    ways = np.vstack([corners, group.cartesian(np.append(1.0, values[middle, 1:]))])
    ways /= np.linalg.norm(ways, axis=1, keepdims=True)
    ranges = np.array([max(abs(values[middle, 0]), _STARTS_M[0] / 2), *_STARTS_M])
    points = group.from_local(poses[middle], (ranges[:, None, None] * ways).reshape(-1, dim))
    for step in range(_STEPS + 1):
        shape = len(points), len(poses), dim
        gaps, _, slopes = group.polar_residual(
            np.broadcast_to(poses, (*shape[:2], group.size)), np.broadcast_to(points[:, None], shape), values
        )
        gaps, slopes = np.einsum("nij,snj->sni", roots, gaps), roots @ slopes
        misfits = np.nan_to_num((gaps**2).sum(axis=2), nan=np.inf)
        if step == _STEPS:
            break
        weights = 1 / (np.maximum(np.median(misfits, axis=1, keepdims=True), gate(dim)) + misfits)
        information = np.einsum("sn,snki,snkj->sij", weights, slopes, slopes)
        pulls = np.einsum("sn,snki,snk->si", weights, slopes, gaps)
        moves = (np.linalg.pinv(information, hermitian=True) @ pulls[..., None])[..., 0]
        longest = _LONGEST_STEP * np.linalg.norm(points - poses[middle, :dim], axis=1, keepdims=True)
        points = points - moves * longest / np.maximum(np.linalg.norm(moves, axis=1, keepdims=True), longest)
    costs = robust_costs(misfits, dim)
    order = np.argsort(costs, kind="stable")
    found = [points[order[0]]]
    for point in points[order[costs[order] < costs[order[0]] + gate(dim, RIVAL_ALARM)]]:
        if np.linalg.norm(found - point, axis=1).min() > APART_M:
            found.append(point)
    return np.array(found), misfits[order[0]]
