"""The claims that a set of tables makes together.

A table with needs is not rigid by itself, and after rounding not quite definite. As a rule it only amends
what others hold. If it brings a new landmark, or is all that joins two bodies, it is added to the tables that
have the path it goes on from, and they make one claim. Any others stay apart, since they may have a tag at
another place.
"""

from collections.abc import Container, Sequence
from functools import partial

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from driftmap.engines.clustered.sums.held import SUM_NAMES, TERM_NAMES
from driftmap.engines.clustered.sums.holders import Holders
from driftmap.engines.clustered.sums.shape import Shape
from driftmap.engines.clustered.wire import sums
from driftmap.gaussian.factor import Claim


def claims_of(shapes: Sequence[Shape], joiners: Container[int] = ()) -> list[list[Claim]]:
    """For each table, the claims that it is in, likeliest first. Whatever has needs must come after them.

    The `joiners`, by number, have turned out to be all that joins two bodies.
    """
    is_rigid = [not len(shape.share.account.needs) for shape in shapes]
    holders = Holders(
        [x.landmarks if rigid else x.informed for x, rigid in zip(shapes, is_rigid, strict=True)]
    )
    together = DisjointSet()
    for n in sorted(range(len(shapes)), key=lambda n: not is_rigid[n]):
        if not is_rigid[n]:
            if n not in joiners and holders.are_one_body(shapes[n].informed):
                continue
            together.add(n)
            for m in _with_support(n, shapes, holders, is_rigid):
                together.add(m)
                together.merge(n, m)
                is_rigid[m] = True
        for body in shapes[n].bodies:
            holders.add(n, body.landmarks, shapes[n].dim)
    joined: dict[int, list[Claim]] = {}
    for members in (sorted(some) for some in together.subsets() if len(some) > 1):
        first = shapes[members[0]]
        whole = Shape(sums.added([shapes[n].share for n in members]), first.dim, first.name)
        joined |= {n: sorted(whole.claims, key=partial(_shared, shapes[n]), reverse=True) for n in members}
    return [
        joined[n] if n in joined else shape.claims if is_rigid[n] else shape.amendments
        for n, shape in enumerate(shapes)
    ]


def _with_support(n: int, shapes: Sequence[Shape], holders: Holders, is_rigid: list[bool]) -> set[int]:
    """That table and those that it rests on: rigid ones, and terms that only amend, with theirs in turn."""
    found, waiting = {n}, [n]
    terms = [m for m in range(n) if not is_rigid[m] and shapes[m].name[0] == TERM_NAMES]
    while waiting:
        shape = shapes[waiting.pop()]
        near = holders.tables_with(shape.informed)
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
