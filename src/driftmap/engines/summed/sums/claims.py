"""The claims that a set of tables makes together.

A table with needs is not rigid by itself, and after rounding not quite definite. As a rule it only amends
what others hold. If it brings a new landmark, or is all that joins two bodies, it is added to the tables that
it touches, and they make one claim.
"""

from collections import Counter
from collections.abc import Sequence

from scipy.cluster.hierarchy import DisjointSet

from driftmap.engines.summed.sums.shape import Shape
from driftmap.engines.summed.wire import sums
from driftmap.gaussian.factor import Claim


def claims_of(shapes: Sequence[Shape]) -> list[list[Claim]]:
    """For each table, the claims that it is in. Whatever has needs must come after them."""
    is_rigid = [not len(shape.share.account.needs) for shape in shapes]
    holders: dict[int, list[int]] = {}
    bodies, together = DisjointSet(range(len(shapes))), DisjointSet(range(len(shapes)))
    for n in sorted(range(len(shapes)), key=lambda n: not is_rigid[n]):
        tags = shapes[n].informed.tolist()
        shared = Counter(m for tag in tags if tag in holders for m in holders[tag])
        if not is_rigid[n]:
            if all(tag in holders for tag in tags) and _is_one_body([holders[tag] for tag in tags], bodies):
                continue
            for m in shared:
                together.merge(n, m)
        for m, count in shared.items():
            if count >= shapes[n].dim:
                bodies.merge(n, m)
        for tag in tags:
            holders.setdefault(tag, []).append(n)
        is_rigid[n] = True
    claims = [list[Claim]() for _ in shapes]
    for members in map(sorted, together.subsets()):
        shape = first = shapes[members[0]]
        if len(members) > 1:
            shape = Shape(sums.added([shapes[n].share for n in members]), first.dim, first.name)
        for n in members:
            claims[n] = shape.claims if is_rigid[n] else shape.amendments
    return claims


def _is_one_body(holders: list[list[int]], bodies: DisjointSet) -> bool:
    """Whether one body has a holder of each landmark."""
    roots = [{bodies[m] for m in some} for some in {*map(tuple, holders)}]
    return not roots or bool(set.intersection(*roots))
