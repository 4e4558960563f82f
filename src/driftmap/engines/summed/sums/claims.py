"""The claims that a set of tables makes together.

A table with needs is not rigid by itself, and after rounding not quite definite. As a rule it only amends
what others hold. If it brings a new landmark, or is all that joins two bodies, it is added to the tables that
it touches, and they make one claim.
"""

from collections.abc import Sequence

import numpy as np
from scipy.cluster.hierarchy import DisjointSet
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from driftmap.engines.summed.sums.shape import Shape
from driftmap.engines.summed.wire import sums
from driftmap.gaussian.factor import Claim


def claims_of(shapes: Sequence[Shape]) -> list[list[Claim]]:
    """For each table, the claims that it is in. Whatever has needs must come after them."""
    is_rigid = [not len(shape.share.account.needs) for shape in shapes]
    body_of = _bodies_among([shape for shape, rigid in zip(shapes, is_rigid, strict=True) if rigid])
    together = DisjointSet(range(len(shapes)))
    for n in [n for n, rigid in enumerate(is_rigid) if not rigid]:
        tags = shapes[n].informed
        bodies = {body_of.get(tag) for tag in tags.tolist()}
        if len(bodies) > 1 or None in bodies:
            for m, other in enumerate(shapes):
                if is_rigid[m] and np.isin(other.informed, tags, kind="sort").any():
                    together.merge(n, m)
            home = next(iter(bodies - {None}), ~n)
            body_of |= {tag: home for tag in tags.tolist() if tag not in body_of}
            is_rigid[n] = True
    claims = [list[Claim]() for _ in shapes]
    for members in map(sorted, together.subsets()):
        shape = first = shapes[members[0]]
        if len(members) > 1:
            shape = Shape(sums.added([shapes[n].share for n in members]), first.dim, first.name)
        for n in members:
            claims[n] = shape.claims if is_rigid[n] else shape.amendments
    return claims


def _bodies_among(shapes: Sequence[Shape]) -> dict[int, int | None]:
    """For each landmark, a number that is the same where overlaps join those tables rigidly."""
    if not shapes:
        return {}
    tags = np.concatenate([shape.informed for shape in shapes])
    order = np.argsort(tags, kind="stable")
    tags, holders = tags[order], np.repeat(np.arange(len(shapes)), [len(s.informed) for s in shapes])[order]
    at = np.flatnonzero(np.diff(tags) == 0)
    shared = csr_array((np.ones(len(at)), (holders[at], holders[at + 1])), shape=(len(shapes),) * 2)
    bodies = connected_components(shared >= shapes[0].dim, directed=False)[1]
    return dict(zip(tags.tolist(), bodies[holders].tolist(), strict=True))
