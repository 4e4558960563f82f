"""The claims that a set of tables makes together.

A table with needs is not rigid by itself, and after rounding not quite definite. As a rule it only amends
what others hold. If it brings a new landmark, or is all that joins two bodies, it is added to the tables that
it touches, and they make one claim.
"""

from collections import Counter
from collections.abc import Container, Sequence
from functools import partial
from itertools import chain

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire import sums
from driftmap.gaussian.factor import Claim

_Body = tuple[int, int]  # A table's number, and that of one of its bodies.


def claims_of(shapes: Sequence[Shape], joiners: Container[int] = ()) -> list[list[Claim]]:
    """For each table, the claims that it is in, likeliest first. Whatever has needs must come after them.

    The `joiners`, by number, have turned out to be all that joins two bodies.
    """
    is_rigid = [not len(shape.share.account.needs) for shape in shapes]
    holders: dict[int, list[_Body]] = {}  # Only of the landmarks that several tables have.
    named = [
        shape.landmarks if rigid else shape.informed for shape, rigid in zip(shapes, is_rigid, strict=True)
    ]
    ids = np.sort(np.concatenate([np.empty(0, dtype=np.int64), *named]))
    shared = set(ids[1:][ids[1:] == ids[:-1]].tolist())
    bodies, together = DisjointSet(), DisjointSet(range(len(shapes)))
    for n in sorted(range(len(shapes)), key=lambda n: not is_rigid[n]):
        if not is_rigid[n]:
            tags = shapes[n].informed.tolist()
            is_held = n not in joiners and all(tag in holders for tag in tags)
            if is_held and _is_one_body([holders[tag] for tag in tags], bodies):
                continue
            for m in {m for tag in tags for m, _ in holders.get(tag, ())}:
                together.merge(n, m)
            is_rigid[n] = True
        for number, body in enumerate(shapes[n].bodies):
            tags = [*filter(shared.__contains__, body.landmarks.tolist())]
            bodies.add(own := (n, number))
            for other, count in Counter([x for tag in tags for x in holders.get(tag, ())]).items():
                if count >= shapes[n].dim:
                    bodies.merge(own, other)
            for tag in tags:
                holders.setdefault(tag, []).append(own)
    claims = [list[Claim]() for _ in shapes]
    for members in map(sorted, together.subsets()):
        shape = first = shapes[members[0]]
        if len(members) > 1:
            shape = Shape(sums.added([shapes[n].share for n in members]), first.dim, first.name)
        for n in members:
            claims[n] = shape.claims if is_rigid[n] else shape.amendments
            if shape is not first:
                claims[n] = sorted(claims[n], key=partial(_shared, shapes[n]), reverse=True)
    return claims


def _shared(shape: Shape, claim: Claim) -> int:
    return int(np.isin(claim.body.landmarks, shape.informed).sum()) if claim.body else 0


def _is_one_body(holders: list[list[_Body]], bodies: DisjointSet) -> bool:
    """Whether one body has a holder of each landmark."""
    root = {m: bodies[m] for m in {*chain.from_iterable(holders)}}
    if len({*root.values()}) == 1:
        return True
    roots = [{root[m] for m in some} for some in holders]
    return not roots or bool(set.intersection(*roots))
