"""Which paths surely see the same landmarks.

One tag may be on two walls, so a shared id proves nothing by itself. Two factors that see the same simplex
of landmarks with the same side lengths are another matter: they are rigidly linked, and mean the same places.
Each factor is compared with one hub per simplex, so the work grows with the factors and not with their pairs.
"""

from functools import cache
from itertools import combinations

import numpy as np

from driftmap.graph.judge.forest import firsts
from driftmap.graph.judge.placement import Links, fitted, sides_and_height
from driftmap.graph.judge.terms import ASSUMED_SIGMA_M, Terms, batches
from driftmap.model.arrays import Floats, Ints

WINDOW = 6  # A simplex is drawn from this many of a factor's landmarks that are consecutive by id.
AGREE_SIGMAS = 4.0
WIDE_SIGMAS = 5.0
MIN_HEIGHT_M = 0.25  # Points closer than this to each other (or, in space, to a line) are only a hinge.


def match(terms: Terms, seen: Ints, holder: Ints, values: Floats) -> tuple[Links, Ints, Ints]:
    """Compares the landmark terms `seen` with each other, and with the landmarks that already have a place.

    `holder` is, by node, a pose that is rigid with such a landmark in `values`, or -1. Returns the links
    between poses, and pairs that mean one place: each is a term, or the count of terms plus a node.
    """
    problem, group, dim = terms.problem, terms.problem.group, terms.problem.group.dim
    corners = _simplices(terms, seen)
    points, sigma = terms.value[corners, :dim], np.linalg.norm(terms.sigma_m[corners], axis=1)
    sides, height = sides_and_height(points)
    wide = height > np.maximum(WIDE_SIGMAS * sigma, MIN_HEIGHT_M)
    corners, points, sigma, sides, height = (x[wide] for x in (corners, points, sigma, sides, height))
    nodes, anchors = problem.term_node[corners], problem.anchor[problem.term_factor[corners[:, 0]]]

    hub = _medians(nodes @ len(problem.keys) ** np.arange(dim), sides.sum(axis=1))
    hub_corners, hub_points, hub_sigma, hub_anchors = corners[hub], points[hub], sigma[hub], anchors[hub]
    placed = np.flatnonzero((holder[nodes] == holder[nodes[:, :1]]).all(axis=1) & (holder[nodes[:, 0]] >= 0))
    hub_corners[placed], hub_sigma[placed] = len(problem.term_node) + nodes[placed], ASSUMED_SIGMA_M
    hub_anchors[placed] = holder[nodes[placed, 0]]
    hub_points[placed] = group.to_local(values[hub_anchors[placed], None], values[nodes[placed], :dim])

    sigma = np.hypot(sigma, hub_sigma)
    gap = np.abs(sides - sides_and_height(hub_points)[0]).max(axis=1)
    agree = np.flatnonzero((gap < AGREE_SIGMAS * sigma) & (hub_corners[:, 0] != corners[:, 0]))
    best = agree[firsts(hub_anchors[agree] * len(problem.keys) + anchors[agree], (sigma / height)[agree])]
    poses = fitted(group, hub_points[best], points[best])
    links = Links(hub_anchors[best], anchors[best], poses, sigma[best], sigma[best] / height[best])
    return links, hub_corners[agree].ravel(), corners[agree].ravel()


def coinciding(terms: Terms, seen: Ints, held: Ints, body: Ints, values: Floats) -> tuple[Ints, Ints]:
    """Pairs, as from `match`, that put a landmark on the same spot of one body once their poses are placed.

    `held` are the landmark nodes that have values. Each term is compared with that, or else with the surest.
    """
    problem, dim = terms.problem, terms.problem.group.dim
    anchors = problem.anchor[problem.term_factor[seen]]
    points = problem.group.from_local(values[anchors], terms.value[seen, :dim])
    points = np.concatenate([values[held, :dim], points])
    sigma = np.concatenate([np.zeros(len(held)), np.minimum(terms.sigma_m[seen], 2 * ASSUMED_SIGMA_M)])
    keys = np.concatenate([body[held], body[anchors]]) * len(body) + np.append(held, problem.term_node[seen])
    surest = firsts(keys, sigma)
    hub = surest[np.searchsorted(keys[surest], keys)]
    near = np.linalg.norm(points - points[hub], axis=1) < AGREE_SIGMAS * np.hypot(sigma, sigma[hub])
    members = np.concatenate([len(problem.term_node) + held, seen])
    return members[hub[near]], members[near]


def _simplices(terms: Terms, seen: Ints) -> Ints:
    """Sets of `dim` terms of one factor, each in the order of its nodes."""
    problem, dim = terms.problem, terms.problem.group.dim
    seen = seen[np.lexsort((problem.term_node[seen], problem.term_factor[seen]))]
    _, starts, counts = np.unique(problem.term_factor[seen], return_index=True, return_counts=True)
    found = [starts[alike, None, None] + _choices(int(counts[alike[0]]), dim) for alike in batches(counts)]
    return seen[np.concatenate([np.empty((0, dim), np.int64), *(x.reshape(-1, dim) for x in found)])]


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
    order = np.lexsort((sizes, keys))
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    counts = np.diff(starts, append=len(keys))
    medians = np.empty_like(order)
    medians[order] = np.repeat(order[starts + (counts - 1) // 2], counts)
    return medians
