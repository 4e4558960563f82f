"""Which pieces and sums surely see the same landmarks.

One tag may be on two walls, so a shared id proves nothing by itself. Two claims that see the same simplex of
landmarks with the same side lengths are another matter: they are rigidly linked, and mean the same places.
A landmark that has moved keeps some of its distances by chance, so once any simplex shows it, none counts.
Each claim is compared with one hub per simplex, so the work grows with the claims and not with their pairs.
"""

from functools import cache
from itertools import combinations
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.ragged import batches
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M, Ends
from driftmap.outliers.structure.forest import firsts
from driftmap.outliers.structure.placement import Links, fitted, sides_and_height

WINDOW = 6  # A simplex is drawn from this many of a factor's landmarks that are consecutive by id.
AGREE_SIGMAS, CLASH_SIGMAS = 4.0, 6.0
WIDE_SIGMAS = 5.0
MIN_HEIGHT_M = 0.25  # Points closer than this to each other (or, in space, to a line) are only a hinge.


class Simplices(NamedTuple):
    """Sets of `dim` landmarks of one claim that are spread widely enough to hold a rotation."""

    corners: Ints  # Ends, in the order of their nodes.
    sigma_m: Floats
    sides: Floats
    height: Floats

    @classmethod
    def among(cls, ends: Ends, chosen: Bools) -> "Simplices":
        """A body is true to shape only between near landmarks, so a sum's simplices are its table's rows."""
        problem, dim = ends.problem, ends.problem.group.dim
        listed = ends.edges if dim == 2 else problem.tables.ends[problem.tables.kind == Row.ANGLE.value, :dim]
        listed = listed.compress(np.append(chosen, False)[listed] @ np.ones(dim) == dim, axis=0)
        seen = problem.point_ends[chosen[problem.point_ends]]
        seen = seen[np.argsort(problem.end_claim[seen] * problem.node_count + problem.end_node[seen])]
        _, starts, counts = np.unique(problem.end_claim[seen], return_index=True, return_counts=True)
        drawn = [
            starts[alike, None, None] + _choices(int(counts[alike[0]]), dim) for alike in batches(counts)
        ]
        corners = np.concatenate(
            [listed if dim == 2 else np.sort(listed), *(seen[x].reshape(-1, dim) for x in drawn)]
        )
        sigma = np.sqrt(ends.sigma_m[corners] ** 2 @ np.ones(dim))
        sides, height = sides_and_height(ends.value.take(corners, 0)[..., :dim])
        wide = np.flatnonzero(height > np.maximum(WIDE_SIGMAS * sigma, MIN_HEIGHT_M))
        return cls(corners.take(wide, 0), sigma[wide], sides.take(wide, 0), height[wide])


def match(ends: Ends, simplices: Simplices) -> tuple[Links, Ints, Ints]:
    """The links between anchors, and pairs of ends that mean one place."""
    problem, (corners, sigma, sides, height) = ends.problem, simplices
    dim, count = problem.group.dim, problem.node_count
    hub = _medians(problem.end_node[corners] @ count ** np.arange(dim), sides.sum(axis=1))
    own = np.flatnonzero(hub != np.arange(len(hub)))
    sigma = np.hypot(sigma[own], sigma[hub[own]])
    sigmas_off = np.abs(sides[own] - sides[hub[own]]).max(axis=1) / sigma
    agree = sigmas_off < AGREE_SIGMAS
    if (clashing := own[sigmas_off > CLASH_SIGMAS]).size:
        nodes = problem.end_node[corners]
        agree &= ~np.isin(nodes[own], _culprits(nodes[np.unique(hub[clashing])])).any(axis=1)
    own, sigma = own[agree], sigma[agree]
    one, other, sigma_rad = corners.take(hub[own], 0), corners.take(own, 0), sigma / height[own]
    a, b = ends.anchor[one[:, 0]], ends.anchor[other[:, 0]]
    best = firsts(a * count + b, sigma_rad)
    poses = fitted(problem.group, ends.value[one[best], :dim], ends.value[other[best], :dim])
    return Links(a[best], b[best], poses, sigma[best], sigma_rad[best]), one.ravel(), other.ravel()


def _culprits(clashing: Ints) -> Ints:
    """Of each simplex of nodes whose sides differ between claims, the corners that are in most such."""
    counts = np.bincount(clashing.ravel())[clashing]
    return clashing[counts == counts.max(axis=1, keepdims=True)]


def coinciding(ends: Ends, seen: Ints, body: Ints, values: Floats) -> tuple[Ints, Ints]:
    """Pairs of ends that put a landmark on the same spot of one body. Each is compared with the surest."""
    sigma = np.minimum(ends.sigma_m[seen], 2 * ASSUMED_SIGMA_M)
    keys, points = (
        body[ends.anchor[seen]] * len(body) + ends.problem.end_node[seen],
        ends.points(seen, values),
    )
    surest = firsts(keys, sigma)
    hub = surest[np.searchsorted(keys[surest], keys)]
    gaps = points - points.take(hub, 0)
    near = np.einsum("ni,ni->n", gaps, gaps) < AGREE_SIGMAS**2 * (sigma**2 + sigma[hub] ** 2)
    return seen[hub[near]], seen[near]


@cache
def _choices(count: int, dim: int) -> Ints:
    choices = [
        (first, *others)
        for first in range(count)
        for others in combinations(range(first + 1, min(count, first + WINDOW)), dim - 1)
    ]
    return np.array(choices, dtype=np.int64).reshape(-1, dim)


def _medians(keys: Ints, sizes: Floats) -> Ints:
    """For each position, the position with the median size among those with its key."""
    return _medians_in(np.argsort(keys), keys, sizes)


@kernel
def _medians_in(order: Ints, keys: Ints, sizes: Floats) -> Ints:
    medians, first = np.empty_like(order), 0
    for last in range(len(order)):
        place, n = last, order[last]
        while place > first and (sizes[order[place - 1]], order[place - 1]) > (sizes[n], n):
            order[place], place = order[place - 1], place - 1
        order[place] = n
        if last + 1 == len(order) or keys[order[last + 1]] != keys[n]:
            for member in range(first, last + 1):
                medians[order[member]] = order[(first + last) // 2]
            first = last + 1
    return medians
