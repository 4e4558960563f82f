"""The claims that a set of tables makes together.

A table with needs is not rigid by itself, and after rounding not quite definite. As a rule it only amends
what others hold. If it brings a new landmark, or is all that joins two bodies, it is added to the tables that
have the path it goes on from, and they make one claim. Any others stay apart, since they may have a tag at
another place.
"""

from collections import Counter
from collections.abc import Container, Sequence
from functools import partial
from itertools import chain

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from driftmap.engines.clustered.sums.held import SUM_NAMES, TERM_NAMES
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
            for m in _with_support(n, shapes, holders, is_rigid):
                together.merge(n, m)
                is_rigid[m] = True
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


def _with_support(
    n: int, shapes: Sequence[Shape], holders: dict[int, list[_Body]], is_rigid: list[bool]
) -> set[int]:
    """That table and those that it rests on: rigid ones, and terms that only amend, with theirs in turn."""
    found, waiting = {n}, [n]
    terms = [m for m in range(n) if not is_rigid[m] and shapes[m].name[0] == TERM_NAMES]
    while waiting:
        shape = shapes[waiting.pop()]
        near = {m for tag in shape.informed.tolist() for m, _ in holders.get(tag, ())}
        owners = set(shape.share.account.needs[:, 0].tolist())
        near.update(m for m in terms if shapes[m].name[1] in owners)
        needed = [m for m in near - found if _rests_on(shape, shapes[m])]
        found.update(needed)
        waiting += [m for m in needed if not is_rigid[m]]
    return found


def _rests_on(shape: Shape, other: Shape) -> bool:
    """Needs name the ends of a stretch of path, but not always the terms in between, nor a sum's own side."""
    if shape.name[0] == SUM_NAMES and shape.name[:2] == other.name[:2]:
        return True
    needs, (robots, firsts, lasts) = shape.share.account.needs, other.share.account.ranges.T
    start, stop = needs[:, 0].searchsorted(robots), needs[:, 0].searchsorted(robots, side="right")
    meets = (lasts >= needs[start.clip(max=len(needs) - 1), 1]) & (firsts <= needs[stop - 1, 2])
    return bool(((start < stop) & meets).any())


def _shared(shape: Shape, claim: Claim) -> int:
    return int(np.isin(claim.body.landmarks, shape.informed).sum()) if claim.body else 0


def _is_one_body(holders: list[list[_Body]], bodies: DisjointSet) -> bool:
    """Whether one body has a holder of each landmark."""
    root = {m: bodies[m] for m in {*chain.from_iterable(holders)}}
    if len({*root.values()}) == 1:
        return True
    roots = [{root[m] for m in some} for some in holders]
    return not roots or bool(set.intersection(*roots))
